// Puts rows to a model over one Client, and ties each part of the reply to its row.
#pragma once

#include <set>
#include <span>
#include <string>
#include <vector>

#include "models/client.h"
#include "server/model.h"

namespace leash::models {

struct Row {
  std::string robot;
  wire::Observation observation;
};

// After any error, the Client must be thrown away.
class Caller {
 public:
  // Both must outlive it.
  Caller(const Config& config, Client& client) : config_(config), client_(client) {}

  struct WarmUp {
    Tensors inputs;
    Tensors outputs;
    wire::ModelOutput output;
  };
  // Comes first. It makes one good call, and learns what the model echoes.
  Result<WarmUp> warm_up();
  // The inputs that a reply is checked against.
  [[nodiscard]] const std::vector<std::string>& echoes() const { return echoes_; }

  // A row that cannot be made into inputs, or that the model declines, costs the others nothing
  // but time.
  Result<server::ModelOutputs> answer(std::span<const Row> rows, Duration budget);
  // One request for these samples of sample_observation(), with the patience of a warm-up.
  Result<server::ModelOutputs> answer_samples(std::span<const std::size_t> samples);

 private:
  using Places = std::vector<std::size_t>;

  struct Exchange {
    Tensors inputs;
    Reply reply;
  };

  Result<Exchange> send(std::span<const Tensors* const> rows, bool with_id, Duration timeout,
                        Duration budget);
  // As send(), but a reply that does not echo what it should is turned into a failure.
  Result<Reply> ask(std::span<const Tensors* const> rows, Duration timeout, Duration budget);
  [[nodiscard]] std::vector<Places> first_groups(std::span<const Row> rows,
                                                 std::span<const Result<Tensors>> inputs) const;

  const Config& config_;
  Client& client_;
  std::vector<std::string> echoes_;
  std::set<std::string> suspects_;  // Robots whose last row the model declined, among good ones.
};

}  // namespace leash::models
