#include "models/caller.h"

#include <algorithm>
#include <cmath>
#include <thread>

#include "base/try.h"
#include "models/inputs/inputs.h"
#include "models/output.h"

namespace leash::models {
namespace {

// A state may have been through the model's own scaling, and back.
bool is_echo(const Tensors& inputs, const Tensors& outputs, const std::string& name) {
  const auto sent = std::ranges::find(inputs, name, &Tensor::name);
  const auto back = std::ranges::find(outputs, name, &Tensor::name);
  if (sent == inputs.end() || back == outputs.end()) return false;
  if (sent->holds_strings()) return sent->strings == back->strings;
  const Result<std::vector<double>> numbers = numbers_of(*back);
  return numbers && std::ranges::equal(*numbers_of(*sent), *numbers, [](double a, double b) {
           return !std::isfinite(a) || std::abs(a - b) <= 1e-4 * (1 + std::abs(a));
         });
}

// Rows are decoded side by side, since all of them wait for the last.
std::vector<Result<Tensors>> make_rows(const Config& config,
                                       std::span<const wire::Observation> rows, Duration budget,
                                       EarlyInputs* early) {
  constexpr std::size_t kThreads = 4;
  std::vector<Result<Tensors>> inputs(rows.size());
  std::vector<std::size_t> due;
  for (std::size_t row = 0; row < rows.size(); ++row) {
    if (std::optional made = early == nullptr ? std::nullopt : early->take(rows[row])) {
      inputs[row] = *std::move(made);
    } else {
      due.push_back(row);
    }
  }
  const auto make_from = [&](std::size_t first) {
    for (std::size_t nth = first; nth < due.size(); nth += kThreads) {
      inputs[due[nth]] = make_inputs(config, rows[due[nth]], budget);
    }
  };
  std::vector<std::jthread> helpers;
  for (std::size_t first = 1; first < std::min(kThreads, due.size()); ++first) {
    helpers.emplace_back(make_from, first);
  }
  make_from(0);
  helpers.clear();
  return inputs;
}

}  // namespace

Tensors Caller::join(std::span<const Tensors* const> rows, bool with_id) const {
  Tensors inputs = join_rows(config_, rows);
  if (!with_id) return inputs;
  Tensors ids{{config_.echo.name, Type::kText, {1}, {}, {""}}};
  ids = join_rows(config_, std::vector<const Tensors*>(rows.size(), &ids));
  std::ranges::generate(ids.front().strings, unique_id);
  inputs.push_back(std::move(ids.front()));
  return inputs;
}

bool Caller::has_ids() const {
  return config_.url.has_ids() || echoes_.contains(config_.echo.name);
}

Result<Reply> Caller::ask(std::span<const Tensors* const> rows, Duration timeout, Duration budget) {
  echoes_ = seen_.add(version_);
  const Tensors inputs = join(rows, echoes_.contains(config_.echo.name));
  if (!has_ids()) client_.open_ahead();
  Reply reply = TRY(client_.infer(inputs, timeout, budget));
  // After a message that is no answer, the real one may still come.
  const bool is_answer = reply.outputs && find_tensor(*reply.outputs, config_.output.name);
  if (!has_ids() || (!is_answer && config_.url.protocol == Protocol::kOpenpi)) client_.hang_up();
  for (const std::string& name : echoes_) {
    if (!is_answer || is_echo(inputs, *reply.outputs, name)) continue;
    client_.hang_up();
    return Reply{
        fail("the reply's {} is not its request's, so it is another's answer", quote_name(name))};
  }
  reply.names_request = has_ids();
  return reply;
}

Result<Tensors> Caller::sample(bool with_id) const {
  return make_inputs(config_, sample_observation(config_), config_.warm_up_timeout)
      .map([&](const Tensors& row) { return join(std::array{&row}, with_id); });
}

Result<Reply> Caller::try_out(const Tensors& inputs) {
  Result<Reply> reply = client_.infer(inputs, patience_, {});
  const bool is_tied =
      reply && reply->outputs && is_echo(inputs, *reply->outputs, config_.echo.name);
  if (reply && !is_tied && config_.url.protocol == Protocol::kOpenpi) client_.hang_up();
  return reply;
}

// The zeros of a robot at rest survive any rounding, scaling or clipping.
Result<bool> Caller::echoes_uneven_state(bool with_id) {
  wire::Observation observation = sample_observation(config_);
  float next = 123.4567F;
  for (float& value : *observation.mutable_state()) value = next *= -1.0371F;
  const Tensors row = TRY(make_inputs(config_, observation, config_.warm_up_timeout));
  const Tensors inputs = join(std::array{&row}, with_id);
  const Reply reply = TRY(try_out(inputs));
  return reply.outputs && is_echo(inputs, *reply.outputs, config_.state.name);
}

Result<Caller::WarmUp> Caller::warm_up(Duration patience) {
  patience_ = std::min(patience, config_.warm_up_timeout);
  constexpr int kTriesWithId = 3;
  const EchoInput& echo = config_.echo;
  const bool offers_id = !echo.name.empty();
  Tensors inputs = TRY(sample(offers_id));
  Reply reply = TRY(try_out(inputs));
  // A model may refuse an input that it does not know, or may only have failed for a moment.
  bool is_refused = reply.blames_inputs() && offers_id && !echo.required;
  const std::string complaint = is_refused ? reply.outputs.error().message : "";
  if (is_refused) {
    inputs.pop_back();
    reply = TRY(try_out(inputs));
  }
  for (int tries = 1; is_refused && reply.outputs && tries < kTriesWithId; ++tries) {
    Tensors with_id = TRY(sample(true));
    Reply again = TRY(try_out(with_id));
    is_refused = again.blames_inputs();
    if (is_refused) continue;
    inputs = std::move(with_id);
    reply = std::move(again);
  }
  was_answered_ = reply.outputs.has_value();
  was_busy_ = reply.failure == server::Failure::kBusy;
  if (is_refused && !config_.cannot_name.has(Unnamed::kRequest)) {
    if (!was_answered_) return fail("{}", complaint);
    return fail(R"({}
It answers a call that has no {}. If that input is what it cannot take, add "request" to model.cannot_name)",
                complaint, quote_name(echo.name));
  }
  // An id that is wrong, or is lacking though the config names it, has its own complaint below.
  reply.names_request =
      config_.url.has_ids() || (offers_id && !is_refused && reply.outputs &&
                                (echo.required || find_tensor(*reply.outputs, echo.name)));
  wire::ModelOutput output = TRY(read_output(config_, reply));

  Tensors& outputs = *reply.outputs;
  if (offers_id && is_echo(inputs, outputs, echo.name)) {
    echoes_.insert(echo.name);
  } else if (offers_id && (echo.required || (!is_refused && find_tensor(outputs, echo.name)))) {
    return fail(
        "the reply's {} is not its request's: have the model send it back unchanged, as "
        "leash.serve does",
        quote_name(echo.name));
  }
  if (offers_id && is_echo(inputs, outputs, config_.state.name) &&
      TRY(echoes_uneven_state(!is_refused))) {
    echoes_.insert(config_.state.name);
  }
  version_ = output.version().name();
  for (const std::string& name : seen_.add(version_, echoes_)) {
    if (echoes_.contains(name)) continue;
    return fail(
        "the model no longer sends {} back, as version {:?} did: mend it, or if that is meant, "
        "restart this server",
        quote_name(name), version_);
  }
  return WarmUp{std::move(outputs), std::move(output)};
}

// A server ends each batch with one of a few old frames, for whose decoding all rows would wait.
std::vector<Result<Tensors>> Caller::inputs_of(std::span<const wire::Observation> rows,
                                               Duration budget) {
  constexpr std::size_t kMostKnownRows = 16;
  if (early_ == nullptr || rows.size() == 1 || !config_.budget.name.empty())
    return make_rows(config_, rows, budget, early_);
  std::string last = rows.back().SerializeAsString();
  if (const auto known = known_rows_.find(last); known != known_rows_.end()) {
    std::vector inputs = make_rows(config_, rows.first(rows.size() - 1), budget, early_);
    inputs.push_back(known->second);
    return inputs;
  }
  std::vector inputs = make_rows(config_, rows, budget, early_);
  if (known_rows_.size() == kMostKnownRows) known_rows_.clear();
  known_rows_.emplace(std::move(last), inputs.back());
  return inputs;
}

Result<server::ModelOutputs> Caller::answer(std::span<const wire::Observation> rows,
                                            Duration timeout, std::optional<Duration> budget) {
  const std::vector<Result<Tensors>> inputs = inputs_of(rows, budget.value_or(timeout));
  std::vector<const Tensors*> members;
  for (const Result<Tensors>& row : inputs) {
    if (row) members.push_back(&*row);
  }
  const Result<Reply> reply =
      members.empty() ? Reply() : ask(members, timeout, budget ? std::max(*budget, 1us) : 0us);
  if (!reply) return tl::unexpected(reply.error());
  held_ = reply->held;
  served_ = reply->served;
  server::ModelOutputs outputs;
  std::size_t place = 0;
  for (const Result<Tensors>& row : inputs) {
    Result<wire::ModelOutput> output =
        row ? read_output(config_, *reply, place++, members.size()) : tl::unexpected(row.error());
    outputs.push_back(std::move(output).map_error([&](Error error) {
      return server::Failure(std::move(error), row ? reply->failure : server::Failure::kRejected);
    }));
  }
  return outputs;
}

}  // namespace leash::models
