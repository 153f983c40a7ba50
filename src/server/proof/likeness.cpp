#include "server/proof/likeness.h"

#include <algorithm>
#include <cmath>
#include <limits>

namespace leash::server {
namespace {

constexpr int kLeastRepeats = 8;
constexpr std::size_t kMostMeasures = 32;
// Of an answer's size. Kernels for other batch sizes round differently, in as few as 8 bits.
constexpr double kCoarse = 0.03;
constexpr double kFine = 1e-5;
constexpr double kOneValue = 0.15;  // Of a plan's largest.
// Rounding could carry an answer some way toward one that is much like it.
constexpr double kFineMargin = 16;

// The shorter plan goes on with zeros.
double value_at(const Answer& answer, std::size_t i) {
  return i < answer.plan.size() ? answer.plan[i] : 0;
}

double distance(const Answer& a, const Answer& b = {}) {
  double sum = 0;
  for (std::size_t i = 0; i < std::max(a.plan.size(), b.plan.size()); ++i) {
    const double apart = value_at(a, i) - value_at(b, i);
    sum += apart * apart;
  }
  return std::sqrt(sum);
}

double ratio(double apart, double tolerance) { return apart == 0 ? 0 : apart / tolerance; }

// Gives the latest measures in order of size.
std::vector<double> keep(std::deque<double>& measures, double latest) {
  if (measures.size() == kMostMeasures) measures.pop_front();
  measures.push_back(latest);
  std::vector sorted(measures.begin(), measures.end());
  std::ranges::sort(sorted);
  return sorted;
}

double quartile(const std::vector<double>& sorted, std::size_t which) {
  return sorted[(sorted.size() - 1) * which / 4];
}

}  // namespace

Answer answer_in(const RowOutput& output) {
  if (!output) return {};
  const bool turns = output->kind() == wire::ModelOutput::VELOCITIES;
  Answer answer;
  answer.plan.reserve(output->values().size());
  for (const double value : output->values()) {
    const bool is_angular = turns && answer.plan.size() % 2 == 1;
    answer.plan.push_back(value * (is_angular ? output->angular_scale() : output->linear_scale()));
  }
  answer.named["done"] = 0;  // A model may give it only when it is.
  for (const wire::NamedValue& named : output->named()) {
    if (std::isfinite(named.value())) answer.named[named.name()] = named.value();
  }
  return std::isfinite(distance(answer)) ? answer : Answer();
}

// Freak answers must not make all others seem alike, so neither measure rests on the largest.
void Likeness::Spread::add_size(double latest) {
  if (latest > 0) size = quartile(keep(sizes, latest), 2);
}

void Likeness::Spread::add_repeat(double apart) {
  const std::vector sorted = keep(repeats, apart);
  const double median = quartile(sorted, 2);
  noise = median + std::max(median / 2, 4 * (quartile(sorted, 3) - quartile(sorted, 1)));
}

void Likeness::add(const Answer& answer) {
  plan_.add_size(distance(answer));
  for (const auto& [name, value] : answer.named) named_[name].add_size(std::abs(value));
}

void Likeness::add_repeat(const Answer& first, const Answer& second) {
  plan_.add_repeat(distance(first, second));
  for (const auto& [name, value] : first.named) {
    const auto again = second.named.find(name);
    if (again != second.named.end()) named_[name].add_repeat(std::abs(again->second - value));
  }
  has_varied_ = has_varied_ || first.plan != second.plan || first.named != second.named;
}

bool Likeness::knows_noise() const { return repeats() >= (has_varied_ ? kLeastRepeats : 1); }

double Likeness::gap(const Answer& a, const Answer& b) const {
  const double size = std::max(plan_.size, std::min(distance(a), distance(b)));
  return ratio(distance(a, b), kCoarse * size + plan_.noise);
}

double Likeness::gap(const std::string& name, const Answer& a, const Answer& b) const {
  if (!a.named.contains(name) || !b.named.contains(name)) {
    const bool has_one = a.named.contains(name) || b.named.contains(name);
    return has_one ? std::numeric_limits<double>::infinity() : 0;
  }
  const double x = a.named.at(name);
  const double y = b.named.at(name);
  const auto spread = named_.find(name);
  const bool is_measured = spread != named_.end();
  double rounding =
      kCoarse * std::max(is_measured ? spread->second.size : 0, std::min(std::abs(x), std::abs(y)));
  // Whole numbers are often labels, and `done` is a probability.
  if (x == std::round(x) && y == std::round(y)) rounding = std::min(rounding, 0.25);
  if (name == "done") rounding = kCoarse;
  return ratio(std::abs(x - y), rounding + (is_measured ? spread->second.noise : 0));
}

std::vector<std::string> Likeness::differing(const Answer& a, const Answer& b, double least) const {
  std::map either = a.named;
  either.insert(b.named.begin(), b.named.end());
  std::vector<std::string> names;
  for (const auto& [name, value] : either) {
    if (gap(name, a, b) > least) names.push_back(name);
  }
  return names;
}

bool Likeness::are_distinct(const Answer& a, const Answer& b) const {
  return distance(a, b) > kFine * plan_.size + plan_.noise;
}

bool Likeness::tells_apart(const Answer& got, const Answer& own, const Answer& other) const {
  const double margin = gap(own, other) > 1 ? 2 : kFineMargin;
  return are_distinct(own, other) && margin * distance(got, own) < distance(got, other);
}

// One wrong step must not hide in a long plan.
bool Likeness::has_stray_value(const Answer& got, const Answer& own) const {
  double largest = plan_.size / std::sqrt(own.plan.size());
  double furthest = 0;
  for (std::size_t i = 0; i < std::max(got.plan.size(), own.plan.size()); ++i) {
    largest = std::max(largest, std::abs(value_at(own, i)));
    furthest = std::max(furthest, std::abs(value_at(got, i) - value_at(own, i)));
  }
  return furthest > kOneValue * largest + kWrongGap * plan_.noise;
}

std::optional<Wrong> Likeness::judge(const Answer& got, const Answer& own,
                                     const Neighbours& others) const {
  using std::ranges::any_of;
  const bool is_far = gap(got, own) > kWrongGap || has_stray_value(got, own);
  if (is_far && distance(got) == 0) return Wrong{"zeros in place of its answer"};
  const auto is_nearer = [&](const Answer* other) { return tells_apart(got, *other, own); };
  // Another row has its answer, or it has the same as another.
  const auto has_traded = [&](const Answer* other) {
    if (is_far) return std::min(gap(*other, own), gap(*other, got)) <= 1;
    return are_distinct(got, own) && kFineMargin * distance(*other, own) < distance(got, own);
  };
  if (any_of(others.own, is_nearer) || any_of(others.got, has_traded)) {
    return Wrong{"what looks like another row's answer", true};
  }
  if (is_far) return Wrong{"an answer that is not the one that its frame got before"};

  const std::vector<std::string> names = differing(got, own, kWrongGap);
  if (names.empty()) return std::nullopt;
  const std::string& name = names.front();
  const auto has_it = [&](const Answer* other) { return gap(name, *other, got) <= 1; };
  const auto has_own = [&](const Answer* other) { return gap(name, *other, own) <= 1; };
  if (any_of(others.own, has_it) || any_of(others.got, has_it) || any_of(others.got, has_own)) {
    return Wrong{fmt::format("what looks like another row's {:?}", name), true};
  }
  return Wrong{fmt::format("a {:?} that is not the one that its frame got before", name)};
}

}  // namespace leash::server
