// Puts rows to a model over one Client, and ties each part of the reply to its row.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "models/client.h"
#include "server/model.h"

namespace leash::models {

// After any error, the Client must be thrown away.
class Caller {
 public:
  // Both must outlive it.
  Caller(const Config& config, Client& client) : config_(config), client_(client) {}

  struct WarmUp {
    Tensors outputs;
    wire::ModelOutput output;
  };
  // Comes first. It makes one good call, and learns what the model echoes.
  Result<WarmUp> warm_up();
  // What that call sends.
  [[nodiscard]] Result<Tensors> sample(bool with_id) const;
  // The model has given tensors, of use or not.
  [[nodiscard]] bool was_answered() const { return was_answered_; }
  // The inputs that a reply is checked against.
  [[nodiscard]] const std::vector<std::string>& echoes() const { return echoes_; }

  // One request. A row that cannot be made into inputs is left out of it. A call with no budget
  // has the patience of a warm-up.
  Result<server::ModelOutputs> answer(std::span<const wire::Observation> rows,
                                      std::optional<Duration> budget);

 private:
  [[nodiscard]] Tensors join(std::span<const Tensors* const> rows, bool with_id) const;
  // A reply that does not echo what it should is turned into a failure.
  Result<Reply> ask(std::span<const Tensors* const> rows, Duration timeout, Duration budget);

  const Config& config_;
  Client& client_;
  std::vector<std::string> echoes_;
  bool was_answered_ = false;
};

}  // namespace leash::models
