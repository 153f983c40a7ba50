#include "models/caller.h"

#include <algorithm>
#include <cmath>
#include <thread>

#include "models/inputs.h"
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
                                       std::span<const wire::Observation> rows, Duration budget) {
  constexpr std::size_t kThreads = 4;
  std::vector<Result<Tensors>> inputs(rows.size());
  const auto make_from = [&](std::size_t first) {
    for (std::size_t row = first; row < rows.size(); row += kThreads) {
      inputs[row] = make_inputs(config, rows[row], budget);
    }
  };
  std::vector<std::jthread> helpers;
  for (std::size_t first = 1; first < std::min(kThreads, rows.size()); ++first) {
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

Result<Reply> Caller::ask(std::span<const Tensors* const> rows, Duration timeout, Duration budget) {
  const Tensors inputs = join(rows, std::ranges::count(echoes_, config_.echo.name) > 0);
  Result<Reply> reply = client_.infer(inputs, timeout, budget);
  for (const std::string& name : echoes_) {
    if (!reply || !reply->outputs || is_echo(inputs, *reply->outputs, name)) continue;
    client_.hang_up();
    return Reply{
        fail("the reply's {} is not its request's, so it is another's answer", quote_name(name))};
  }
  return reply;
}

Result<Tensors> Caller::sample(bool with_id) const {
  return make_inputs(config_, sample_observation(config_), config_.warm_up_timeout)
      .map([&](const Tensors& row) { return join(std::array{&row}, with_id); });
}

Result<Caller::WarmUp> Caller::warm_up() {
  const EchoInput& echo = config_.echo;
  const bool offers_id = !echo.name.empty();
  Result<Tensors> inputs = sample(offers_id);
  if (!inputs) return tl::unexpected(inputs.error());
  Result<Reply> reply = client_.infer(*inputs, config_.warm_up_timeout, {});
  // A model may refuse an input that it does not know.
  const bool is_refused = reply && reply->blames_inputs() && offers_id && !echo.required;
  if (is_refused) {
    inputs->pop_back();
    reply = client_.infer(*inputs, config_.warm_up_timeout, {});
  }
  if (!reply) return tl::unexpected(reply.error());
  was_answered_ = reply->outputs.has_value();
  Result<wire::ModelOutput> output = read_output(config_, *reply);
  if (!output) return tl::unexpected(output.error());

  Tensors& outputs = *reply->outputs;
  if (offers_id && is_echo(*inputs, outputs, echo.name)) {
    echoes_.push_back(echo.name);
  } else if (offers_id && (echo.required || (!is_refused && find_tensor(outputs, echo.name)))) {
    return fail(
        R"(the reply's {} is not its request's: have the model send it back, or set model.echo.name = "")",
        quote_name(echo.name));
  }
  if (offers_id && is_echo(*inputs, outputs, config_.state.name))
    echoes_.push_back(config_.state.name);
  return WarmUp{std::move(outputs), std::move(*output)};
}

Result<server::ModelOutputs> Caller::answer(std::span<const wire::Observation> rows,
                                            std::optional<Duration> budget) {
  const std::vector<Result<Tensors>> inputs =
      make_rows(config_, rows, budget.value_or(config_.warm_up_timeout));
  std::vector<const Tensors*> members;
  for (const Result<Tensors>& row : inputs) {
    if (row) members.push_back(&*row);
  }
  const Result<Reply> reply = members.empty() ? Reply()
                              : budget ? ask(members, config_.timeout, std::max(*budget, 1us))
                                       : ask(members, config_.warm_up_timeout, {});
  if (!reply) return tl::unexpected(reply.error());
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
