// Keeps DDS going through new addresses, nodes that come back and steps of the wall clock.
#pragma once

#include <array>
#include <deque>
#include <functional>
#include <memory>
#include <string>

#include "ros/dds/dds.h"
#include "ros/dds/introducer.h"
#include "ros/orders.h"

namespace leash::ros {

TopicWriter open_commands(Participant& dds, const Settings& settings);

// It is tied to the computer's present addresses. What comes best-effort has an instance of DDS to
// itself: there no word waits for a lost one, and no image crowds out a reliable order. So has
// what is latched: when a publisher tells one reader to skip its history, Cyclone skips it for all.
struct Session {
  enum class Instance : std::uint8_t { kReliable, kBestEffort, kLatched };

  Session(const io::Clock& clock, const Settings& settings,
          const std::function<Participant::Options(Instance)>& options_for);

  [[nodiscard]] std::array<Participant*, 3> all() { return {&reliable, &best_effort, &latched}; }

  Participant reliable, best_effort, latched;
  const TopicWriter commands, status, list, answers, state;
  std::optional<RemoteParameter> cmd_vel_timeout;  // If stamps carry deadlines.
};

// It works while its loop runs, and the loop must not run again once it is gone.
class Connection {
 public:
  struct Hooks {
    std::function<void(Session&)> on_open;  // It subscribes.
    std::function<void()> on_close;         // The writers are about to go.
    std::function<void()> on_node;          // As in Participant, and on its threads.
  };

  // All three references must outlive it.
  Connection(io::Loop& loop, const Settings& settings, Orders& orders, host::Voice voice,
             Hooks hooks);

  // Throws std::runtime_error if DDS cannot be opened.
  void start();
  // Null while DDS cannot start again.
  [[nodiscard]] const Session* session() const { return session_.get(); }
  // In seconds, if the controller's last answer was not the config's cmd_vel_timeout_ms.
  [[nodiscard]] std::optional<double> wrong_timeout_s() const { return wrong_timeout_s_; }

 private:
  [[nodiscard]] Participant::Options options_for(Session::Instance which);
  void open();
  void watch();
  void watch_session(const Session& session);
  void ask_for_counts(Session& session);
  void watch_timeout(RemoteParameter& timeout);
  void check();
  void start_again(const std::string& why);
  void restart();

  io::Loop& loop_;
  const Settings& settings_;
  Orders& orders_;
  const host::Voice voice_;
  const Hooks hooks_;
  io::Warnings warnings_{voice_.warn};
  io::Timer watch_timer_{loop_, [this] { watch(); }};
  io::Timer check_timer_{loop_, [this] { check(); }};
  io::Timer restart_timer_{loop_, [this] { restart(); }};
  io::Timer retire_timer_{loop_, [this] { retiring_.reset(); }};
  bool restart_is_due_ = false;
  std::string told_state_;                // To this session.
  std::array<std::uint64_t, 2> drops_{};  // For best-effort readers and the rest, at the last look.
  Instant looked_at_;
  std::set<std::string> asked_;  // The topics whose publishers were last asked for their counts.
  Instant ask_again_at_;
  std::optional<double> wrong_timeout_s_;
  Duration wall_lead_ = Duration::min();  // Its greatest, since DDS was last woken.
  std::vector<in_addr_t> addresses_;      // As the session found them.
  std::deque<Introducer> introducers_;    // One for each instance of DDS, or none.
  std::uint32_t turn_ = 0;                // Which of two sessions' instances are in use.
  // The last session goes on hearing orders until the new one has found their publishers. One that
  // is not latched would otherwise be lost.
  std::unique_ptr<Session> retiring_;
  std::unique_ptr<Session> session_;
};

}  // namespace leash::ros
