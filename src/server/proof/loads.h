// Keeps a proof of batches for each version of a model, and each load of its weights.
//
// Several loads may answer at one address, as replicas do behind a balancer. Only a reply says
// whose it is. So a call is made up for the load that is likeliest to get it, is no larger than any
// load that has answered of late has proved, and is judged by the proof of the one that answers.
#pragma once

#include <cstdint>
#include <list>
#include <string>

#include "server/proof/batch_limit.h"

namespace leash::server {

struct Load {
  std::string version;
  std::string id;  // Empty: the model names none.

  bool operator==(const Load&) const = default;
};

class Loads {
 public:
  // `most` counts the known row.
  Loads(int most, TaskInputs inputs, std::uint64_t seed, Warn warn);

  // Takes the source of a reply, to a call that began when last() was `before`.
  void on_reply(const Load& before, const wire::ModelVersion& source);
  // The server joins the pool, until the model is lost.
  void join();
  void on_model_lost();
  // Only the loads that answer from now on have outlived the loss.
  void on_model_back() { replies_ += kRecentReplies; }
  [[nodiscard]] bool has_joined() const { return has_joined_; }

  // It gave the last reply.
  [[nodiscard]] const Load& last() const { return last_; }
  // The version in use. One reply of another may be a canary's.
  [[nodiscard]] const std::string& version() const { return entries_.front().load.version; }
  // The load that a call would probably reach now. It has that version.
  [[nodiscard]] const Load& likely() const { return likely_entry().load; }
  [[nodiscard]] const BatchLimit& likely_limit() const { return likely_entry().limit; }
  // Null if it has been forgotten, or its version was never in use.
  [[nodiscard]] BatchLimit* limit_of(const Load& load);

  // As BatchLimit's and BatchProof's, of all the loads that a call may reach.
  [[nodiscard]] int offered_rows() const;
  [[nodiscard]] int proved_rows() const;
  [[nodiscard]] int copies() const;
  [[nodiscard]] bool covers(const ModelRow& row) const;
  void on_real_call(int rows);
  void doubt(int rows);

 private:
  static constexpr std::size_t kMostLoads = 16;
  // A load that gave none of so many replies is taken to be gone.
  static constexpr std::uint64_t kRecentReplies = 4 * kMostLoads;

  struct Entry {
    Entry(const Load& its, int most, const TaskInputs& inputs, std::uint64_t seed, const Warn& warn)
        : load(its), limit(most, inputs, seed, warn), follower(its) {}

    Load load;
    BatchLimit limit;
    std::uint64_t last_reply = 0;
    // It got the last call that began after a reply of this one. That is the next in turn behind
    // a balancer of requests, and mostly this one again behind a balancer of connections.
    Load follower;
  };

  void follow(const Load& load);
  [[nodiscard]] bool is_reachable(const Entry& entry) const;
  [[nodiscard]] const Entry& likely_entry() const;

  int most_;
  TaskInputs inputs_;
  Random random_;
  Warn warn_;
  std::list<Entry> entries_;  // The latest first.
  Load last_;
  bool has_joined_ = false;
  std::uint64_t replies_ = 0;
};

}  // namespace leash::server
