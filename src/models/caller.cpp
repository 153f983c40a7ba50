#include "models/caller.h"

#include <algorithm>
#include <cmath>
#include <thread>

#include "io/clock.h"
#include "models/inputs.h"
#include "models/output.h"

namespace leash::models {
namespace {

constexpr std::size_t kMaxSuspects = 1024;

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
std::vector<Result<Tensors>> make_rows(const Config& config, std::span<const Row> rows,
                                       Duration budget) {
  constexpr std::size_t kThreads = 4;
  std::vector<Result<Tensors>> inputs(rows.size());
  const auto make_from = [&](std::size_t first) {
    for (std::size_t row = first; row < rows.size(); row += kThreads) {
      inputs[row] = make_inputs(config, rows[row].observation, budget);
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
  if (exchange && exchange->reply.blames_inputs && offers_id && !echo.required) {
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

// The last group goes first.
std::vector<Caller::Places> Caller::first_groups(std::span<const Row> rows,
                                                 std::span<const Result<Tensors>> inputs) const {
  std::vector<Places> groups;
  Places trusted;
  for (std::size_t row = 0; row < rows.size(); ++row) {
    if (!inputs[row]) continue;
    (suspects_.contains(rows[row].robot) ? groups.emplace_back() : trusted).push_back(row);
  }
  if (!trusted.empty()) groups.push_back(std::move(trusted));
  return groups;
}

Result<server::ModelOutputs> Caller::answer(std::span<const Row> rows, Duration budget) {
  const io::Clock& clock = io::system_clock();
  const Instant ends = clock.now() + budget;
  const std::vector<Result<Tensors>> inputs = make_rows(config_, rows, budget);
  server::ModelOutputs outputs(rows.size(), fail("the model failed a call with this frame in it"));
  for (std::size_t row = 0; row < rows.size(); ++row) {
    if (!inputs[row]) outputs[row] = tl::unexpected(inputs[row].error());
  }

  std::vector<Places> groups = first_groups(rows, inputs);
  Places declined;
  // A request that may end too late would take the answers that there are already with it.
  for (Duration slowest{}; !groups.empty() && (slowest == 0s || clock.now() + slowest < ends);) {
    const Places group = std::move(groups.back());
    groups.pop_back();
    std::vector<const Tensors*> members;
    for (const std::size_t row : group) members.push_back(&*inputs[row]);
    const Instant asked = clock.now();
    const Result<Reply> reply = ask(members, config_.timeout, std::max(ends - asked, 1us));
    if (!reply) return tl::unexpected(reply.error());
    slowest = std::max({slowest, clock.now() - asked, 1us});

    for (std::size_t place = 0; place < group.size(); ++place) {
      outputs[group[place]] = read_output(config_, *reply, place, group.size());
      if (reply->outputs) suspects_.erase(rows[group[place]].robot);
    }
    if (!reply->blames_inputs) continue;
    if (group.size() == 1) {
      declined.push_back(group.front());
    } else {
      const auto middle = group.begin() + std::ssize(group) / 2;
      groups.emplace_back(middle, group.end());
      groups.emplace_back(group.begin(), middle);
    }
  }
  if (suspects_.size() >= kMaxSuspects) suspects_.clear();
  if (std::ranges::any_of(outputs, [](const auto& output) { return output.has_value(); })) {
    for (const std::size_t row : declined) suspects_.insert(rows[row].robot);
  }
  return outputs;
}

Result<server::ModelOutputs> Caller::answer_samples(std::span<const std::size_t> samples) {
  std::vector<Row> rows;
  for (std::size_t row = 0; row < samples.size(); ++row) {
    // Making a picture takes time that a robot's row would not.
    const bool is_repeat = row > 0 && samples[row] == samples[row - 1];
    rows.push_back(is_repeat ? rows.back() : Row{"", sample_observation(config_, samples[row])});
  }
  const std::vector<Result<Tensors>> inputs = make_rows(config_, rows, config_.warm_up_timeout);
  std::vector<const Tensors*> members;
  for (const Result<Tensors>& row : inputs) {
    if (!row) return tl::unexpected(row.error());
    members.push_back(&*row);
  }
  return ask(members, config_.warm_up_timeout, {}).map([&](const Reply& reply) {
    server::ModelOutputs outputs;
    for (std::size_t row = 0; row < rows.size(); ++row) {
      outputs.push_back(read_output(config_, reply, row, rows.size()));
    }
    return outputs;
  });
}

}  // namespace leash::models
