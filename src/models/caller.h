// Puts rows to a model over one Client, and ties each part of the reply to its row.
#pragma once

#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "models/client.h"
#include "models/echoes.h"
#include "models/inputs/early_inputs.h"
#include "server/model.h"

namespace leash::models {

// After any error, the Client must be thrown away.
class Caller {
 public:
  // All must outlive it.
  Caller(const Config& config, Client& client, Echoes& seen, EarlyInputs* early = nullptr)
      : config_(config), client_(client), seen_(seen), early_(early) {}

  struct WarmUp {
    Tensors outputs;
    wire::ModelOutput output;
  };
  // Comes first. It makes one good call, and learns what the model echoes.
  // No call waits longer than `patience`, or than the config allows a warm-up.
  Result<WarmUp> warm_up(Duration patience = Duration::max());
  // What that call sends.
  [[nodiscard]] Result<Tensors> sample(bool with_id) const;
  // The model has given tensors, of use or not.
  [[nodiscard]] bool was_answered() const { return was_answered_; }
  // It had no room for the warm-up.
  [[nodiscard]] bool was_busy() const { return was_busy_; }
  // The inputs that a reply is checked against.
  [[nodiscard]] const Echoes::Names& echoes() const { return echoes_; }
  // Otherwise only its connection ties a reply to its request, so each is used once.
  [[nodiscard]] bool has_ids() const;

  // One request. A row that cannot be made into inputs is left out of it.
  Result<server::ModelOutputs> answer(std::span<const wire::Observation> rows, Duration timeout,
                                      std::optional<Duration> budget = {});
  // As in Reply, of the last answer.
  [[nodiscard]] Duration held() const { return held_; }
  [[nodiscard]] Duration served() const { return served_; }

 private:
  [[nodiscard]] Tensors join(std::span<const Tensors* const> rows, bool with_id) const;
  std::vector<Result<Tensors>> inputs_of(std::span<const wire::Observation> rows, Duration budget);
  // A call of the warm-up. Nothing yet shows whose its reply is, so its connection ends with it.
  Result<Reply> try_out(const Tensors& inputs);
  Result<bool> echoes_uneven_state(bool with_id);
  // A reply that does not echo what it should is turned into a failure.
  Result<Reply> ask(std::span<const Tensors* const> rows, Duration timeout, Duration budget);

  const Config& config_;
  Client& client_;
  Echoes& seen_;
  EarlyInputs* early_;
  std::map<std::string, Result<Tensors>> known_rows_;  // By their whole bytes.
  std::string version_;                                // In the warm-up.
  Echoes::Names echoes_;
  bool was_answered_ = false;
  bool was_busy_ = false;
  Duration patience_{};
  Duration held_{};
  Duration served_{};
};

}  // namespace leash::models
