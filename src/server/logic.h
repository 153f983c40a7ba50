// What a lone GPU's server and a pod have in common: messages in, and answers out.
#pragma once

#include <memory>
#include <optional>
#include <span>

#include "server/borrowers.h"
#include "server/row.h"

namespace leash::server {

class Logic : protected Terms {
 public:
  Borrowers& borrowers() { return borrowers_; }
  // It must be given each event of that GPU's model, and first the version of one that is ready.
  virtual ModelListener& model(std::size_t gpu) = 0;
  virtual void on_version(Instant now, std::size_t gpu, const std::string& version) = 0;

  void on_datagram(Instant now, LinkId link, std::string_view datagram);
  virtual void on_timer(Instant now);
  [[nodiscard]] virtual Instant next_timer() const = 0;
  [[nodiscard]] bool drained() const;
  [[nodiscard]] View view() const;

 protected:
  Logic(Instant now, const Options& options, wire::Network& network, Sensors sensors, int gpus,
        std::uint64_t seed);

  // Only a piece of a message has come.
  virtual void on_piece(Instant /*now*/, const Borrower& /*from*/) {}
  virtual void on_need(Instant now, Borrower& from, bool is_news) = 0;
  // It is no double.
  virtual void on_request(Instant now, Borrower& from, wire::Request& request) = 0;
  virtual void on_cancel(Instant now, LinkId link, std::uint64_t request) = 0;
  virtual void on_wrong_plan(Instant /*now*/, LinkId /*link*/, std::uint64_t /*request*/) {}
  [[nodiscard]] virtual bool is_idle() const = 0;
  // Adds what is known of the model.
  virtual void describe(View& view) const = 0;
  using Terms::describe;

  [[nodiscard]] bool serves(const std::string& version) const {
    return version.empty() || version == borrowers_.version();
  }
  // The request's row. With none, the request has been handed back.
  std::optional<Row> admit(Instant now, Borrower& from, wire::Request& request, bool has_room);
  void hand_back(Instant now, Borrower& to, wire::Answer& answer, wire::Answer::Outcome outcome);
  // Takes the row's answer from it, and fills in what came of the row.
  wire::Answer settle(Instant now, Row& row, RowOutput output);

  Borrowers borrowers_;
  View view_;  // Its name and counts.

 private:
  bool gave_up_draining_ = false;
};

std::unique_ptr<Logic> make_lone(Instant now, const Options& options, wire::Network& network,
                                 Model& model, std::uint64_t seed);
std::unique_ptr<Logic> make_pod(Instant now, const Options& options, wire::Network& network,
                                std::span<Model* const> models, std::uint64_t seed);

}  // namespace leash::server
