// A person's end of looking at a robot and of driving it. See docs/takeover.md.
//
// A takeover is an order, which the desk gives and lifts as `leash order` would, over links that it
// shares with the pictures. Like a node, a desk reads no clock and does no I/O.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/random.h"
#include "base/time.h"
#include "desk/queue.h"
#include "desk/sighting.h"
#include "orders/messenger.h"

namespace leash::desk {

inline constexpr double kUsualTopMS = 0.5;

struct Taking {
  std::string why = "to drive it out";
  double top_m_s = kUsualTopMS;
  bool from_others = false;  // Without this, a robot that someone else has is refused.
};

Result<> check(const Taking& taking);

enum class Phase : std::uint8_t {
  kSeeking,
  kLooking,
  kTaking,
  kDriving,
  kCutOff,     // It has the robot, and does not hear it.
  kContested,  // Someone else has taken it too, so it stands until one takes it from the other.
  kHandingBack,
};
std::string_view name_of(Phase phase);

struct View {
  std::string robot;
  Phase phase = Phase::kSeeking;
  bool is_heard = false;
  std::string
      mistake;  // Bad input: every relay says that it has no such robot, or the key is wrong.
  // The robot has this desk's takeover, and that outlasts the loss of any one relay's disk.
  bool confirmed = false;
  std::vector<std::string> others;  // Who else has the robot.
  std::string obstacle;             // Why it cannot be seen, or else driven. Empty: it can.
  std::string news;                 // How the last takeover ended, or why it did not begin.
  std::string task;
  bool moves = false;
  double top_m_s = 0;  // What a command is cut to.
  double top_rad_s = 0;
};

class Desk final : public wire::Node {
 public:
  // `name` is the one in the operator's key.
  Desk(std::string name, const orders::Seeds& seeds, wire::Network& network, std::uint64_t seed,
       std::function<WallTime()> wall_clock);

  // Turns to a robot, named SITE/ROBOT if the key has several sites. One that this desk had taken
  // goes on standing.
  Result<> watch(Instant now, const std::string& robot);
  // From now on it also asks every site for the robots that wait for a person.
  void follow_queue(Instant now);
  // The person is still there. Otherwise the desk falls silent within seconds.
  void attend(Instant now);
  // These two only begin that. view() shows how it goes.
  Result<> take(Instant now, const Taking& taking);
  Result<> hand_back(Instant now);
  // The command holds until that picture is too old. False if it is none that this desk may drive
  // by, so that nothing was sent.
  bool drive(Instant now, std::uint64_t picture, double m_s, double rad_s);

  // Lets the relays forget its links. A robot that it has taken goes on standing.
  void hang_up() { messenger_.hang_up(); }

  [[nodiscard]] View view(Instant now) const;
  [[nodiscard]] const Picture* picture() const;  // The newest, if any.
  [[nodiscard]] auto queue(Instant now) const { return queue_.list(now, relays_); }
  std::function<void()> on_picture = [] {};
  std::function<void(const wire::Plan&)> on_plan = [](const wire::Plan&) {};  // Before it leaves.

  void on_link_up(Instant now, LinkId link, const wire::Identity& peer) override;
  void on_link_down(Instant now, LinkId link) override { messenger_.on_link_down(now, link); }
  void on_datagram(Instant now, LinkId link, std::string_view datagram) override;
  void on_timer(Instant now) override;
  [[nodiscard]] Instant next_timer() const override;

 private:
  struct Takeover {
    wire::Order order;  // A relay gives it an id.
    // Those that stood before it was given, and that it is to end. So of two desks that take a
    // robot from each other, one at least keeps its order, and no model gets in between.
    std::vector<std::uint64_t> displaces;
    bool was_offered = false;
    bool durable = false;
    bool is_returned = false;

    [[nodiscard]] std::uint64_t id() const {
      return static_cast<std::uint64_t>(orders::id_of(order));
    }
  };
  enum class Errand : std::uint8_t { kNone, kRead, kGive, kDisplace, kReturn };

  void on_message(Instant now, const std::string& site, const std::string& relay,
                  wire::Envelope& message);
  void advance(Instant now);
  [[nodiscard]] Errand next_errand(Instant now) const;
  void begin(Instant now, Errand errand);
  void conclude(Instant now);
  void gaze(Instant now);
  void ask_for_queue(Instant now);
  void end_takeover(std::string news);
  [[nodiscard]] wire::Signature sign(const std::string& why) const;
  [[nodiscard]] bool robot_has(std::uint64_t takeover) const;
  [[nodiscard]] Phase phase(Instant now) const;
  [[nodiscard]] double top_m_s() const;

  const std::string name_;
  std::set<std::string> sites_;
  orders::Messenger messenger_;
  Random random_;
  const std::function<WallTime()> wall_clock_;
  std::string site_;
  std::string shown_name_;
  RelaysBySite relays_;
  std::optional<Sighting> sighting_;
  std::optional<Takeover> own_;
  Queue queue_;
  std::string news_;
  Errand errand_ = Errand::kNone;
  Instant next_reading_ = Instant::min();
  Instant next_displacing_ = Instant::min();
  Instant next_gaze_ = kNever;
  Instant next_queue_ = kNever;
  Instant attended_ = Instant::min();
  Instant pushed_ = Instant::min();  // When it last sent a command that was not zero.
};

}  // namespace leash::desk
