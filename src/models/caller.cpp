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

Result<Caller::Exchange> Caller::send(std::span<const Tensors* const> rows, bool with_id,
                                      Duration timeout, Duration budget) {
  Tensors inputs = join_rows(config_, rows);
  if (with_id) {
    Tensors ids{{config_.echo.name, Type::kText, {1}, {}, {""}}};
    ids = join_rows(config_, std::vector<const Tensors*>(rows.size(), &ids));
    std::ranges::generate(ids.front().strings, unique_id);
    inputs.push_back(std::move(ids.front()));
  }
  return client_.infer(inputs, timeout, budget).map([&](Reply reply) {
    was_answered_ = was_answered_ || reply.outputs;
    return Exchange{std::move(inputs), std::move(reply)};
  });
}

Result<Reply> Caller::ask(std::span<const Tensors* const> rows, Duration timeout, Duration budget) {
  const bool with_id = std::ranges::count(echoes_, config_.echo.name) > 0;
  return send(rows, with_id, timeout, budget).map([&](Exchange exchange) {
    for (const std::string& name : echoes_) {
      if (!exchange.reply.outputs || is_echo(exchange.inputs, *exchange.reply.outputs, name))
        continue;
      client_.hang_up();
      return Reply{
          fail("the reply's {} is not its request's, so it is another's answer", quote_name(name))};
    }
    return std::move(exchange.reply);
  });
}

Result<Caller::WarmUp> Caller::warm_up() {
  const Result<Tensors> row =
      make_inputs(config_, sample_observation(config_), config_.warm_up_timeout);
  if (!row) return tl::unexpected(row.error());
  const std::array rows{&*row};
  const EchoInput& echo = config_.echo;
  const bool offers_id = !echo.name.empty();
  Result<Exchange> exchange = send(rows, offers_id, config_.warm_up_timeout, {});
  // A model may refuse an input that it does not know.
  if (exchange && exchange->reply.blames_inputs() && offers_id && !echo.required) {
    exchange = send(rows, false, config_.warm_up_timeout, {});
  }
  if (!exchange) return tl::unexpected(exchange.error());
  Result<wire::ModelOutput> output = read_output(config_, exchange->reply);
  if (!output) return tl::unexpected(output.error());

  Tensors& outputs = *exchange->reply.outputs;
  echoes_.clear();
  if (offers_id) {
    const bool was_sent = find_tensor(exchange->inputs, echo.name).has_value();
    if (is_echo(exchange->inputs, outputs, echo.name)) {
      echoes_.push_back(echo.name);
    } else if (echo.required || (was_sent && find_tensor(outputs, echo.name))) {
      return fail(
          R"(the reply's {} is not its request's: have the model send it back, or set model.echo.name = "")",
          quote_name(echo.name));
    }
    if (is_echo(exchange->inputs, outputs, config_.state.name)) {
      echoes_.push_back(config_.state.name);
    }
  }
  return WarmUp{std::move(exchange->inputs), std::move(outputs), std::move(*output)};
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
