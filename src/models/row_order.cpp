#include "models/row_order.h"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace leash::models {
namespace {

// How many times nearer than any other an answer must be, to count as the same one.
constexpr double kClearly = 4;

double distance(const wire::ModelOutput& a, const wire::ModelOutput& b) {
  if (a.values_size() != b.values_size()) return NAN;
  double sum = 0;
  for (int i = 0; i < a.values_size(); ++i) sum += std::pow(a.values(i) - b.values(i), 2);
  return std::sqrt(sum);
}

RowOrder judge(const server::ModelOutputs& alone, const server::ModelOutputs& together,
               double noise) {
  // Kernels for other batch sizes round differently.
  constexpr double kRounding = 1e-4;
  std::size_t proved = 0;
  for (std::size_t row = 0; row < together.size(); ++row) {
    const double own = distance(*together[row], *alone[row]);
    bool is_clear = true;
    for (std::size_t other = 0; other < together.size(); ++other) {
      if (other == row) continue;
      const double apart = distance(*alone[row], *alone[other]) - kClearly * noise;
      const double theirs = distance(*together[row], *alone[other]);
      if (apart > kRounding && kClearly * theirs < own) {
        return {RowOrder::kWrong,
                fmt::format("the model mixes up a batch: row {} of {} got the answer for row {}",
                            row, together.size(), other)};
      }
      is_clear = is_clear && apart > 0 && kClearly * own < theirs;
    }
    proved += is_clear ? 1 : 0;
  }
  if (proved == together.size()) {
    return {RowOrder::kProved, fmt::format("all {} rows came back in order", proved)};
  }
  return {RowOrder::kUnknown,
          fmt::format("only {} of {} rows could be told apart, since the model's answers are alike "
                      "or random; an echo would prove their order",
                      proved, together.size())};
}

const Error* first_error(const server::ModelOutputs& outputs) {
  const auto failed = std::ranges::find_if(outputs, [](const auto& output) { return !output; });
  return failed == outputs.end() ? nullptr : &failed->error();
}

}  // namespace

Result<RowOrder> test_row_order(Caller& caller, std::size_t rows) {
  std::vector<std::size_t> samples(rows);
  std::iota(samples.begin(), samples.end(), 1);
  server::ModelOutputs alone;
  // The first goes twice, to show how much the model varies by itself.
  for (std::size_t turn = 0; turn <= rows; ++turn) {
    const Result<server::ModelOutputs> output = caller.answer_samples({&samples[turn % rows], 1});
    if (!output) return tl::unexpected(output.error());
    alone.push_back(output->front());
  }
  if (const Error* error = first_error(alone)) {
    return RowOrder{RowOrder::kUnknown, "their order is untested: " + error->message};
  }
  return caller.answer_samples(samples).map([&](const server::ModelOutputs& together) {
    if (const Error* error = first_error(together)) {
      return RowOrder{RowOrder::kDeclined,
                      fmt::format("a call of {} rows failed: {}", rows, error->message)};
    }
    RowOrder order = judge(alone, together, distance(*alone.front(), *alone.back()));
    if (order.verdict == RowOrder::kUnknown && !caller.echoes().empty()) {
      return RowOrder{RowOrder::kProved, fmt::format("all {} rows were echoed in order", rows)};
    }
    return order;
  });
}

}  // namespace leash::models
