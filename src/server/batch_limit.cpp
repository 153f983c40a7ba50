#include "server/batch_limit.h"

#include <bit>

#include "base/time.h"

namespace leash::server {
namespace {

constexpr double kProofLastsS = 60;  // A model may be replaced without a word.
constexpr Duration kFirstBackOff = 500ms;
constexpr Duration kLongestBackOff = 16s;
constexpr int kRowsToShowTheGain = 8;
// Beyond those, while real calls are far from the limit, trials for more take one part in so many
// of a slot.
constexpr int kUnwantedShare = 100;

}  // namespace

// Relays group servers by their sizes, so those on the way up are told in few steps.
int BatchLimit::rows() const {
  const int proved = proof_.rows();
  if (proved == most_ || proved + 1 == failed_at_) return proved;
  return static_cast<int>(std::bit_floor(static_cast<unsigned>(proved)));
}

void BatchLimit::doubt(int size) {
  if (doubted_ == 0 && size > 1) doubted_ = size;
}

void BatchLimit::start_over() {
  proof_.start_over();
  failed_at_ = 0;
  next_growth_ = Instant::min();
}

std::vector<ModelRow> BatchLimit::next_trial(Instant now, const Curve& curve) {
  const int proved = proof_.rows();
  if (now >= proof_expires_) doubt(proved);
  if (doubted_ > proved) doubted_ = 0;
  const bool is_wanted =
      proved < kRowsToShowTheGain || 4 * largest_call_ >= 3 * rows() || now >= next_unwanted_;
  const bool may_grow = is_wanted && now >= next_growth_ && proved < most_ &&
                        curve.median(proved) < kLongestBudget * 9 / 10;
  if (now < next_trial_ || (doubted_ == 0 && !may_grow)) return {};
  std::vector trial = proof_.next_trial(doubted_ > 0 ? doubted_ : proved + 1);
  if (!trial.empty()) next_trial_ = kNever;
  return trial;
}

bool BatchLimit::end_trial(Instant now, Duration took, const ModelOutputs& outputs,
                           const Curve& curve) {
  const auto rows = static_cast<int>(outputs.size());
  const int before = proof_.rows();
  // Real calls get as much of the slot as trials do.
  next_trial_ = now + std::min(took, kLongestBudget);
  // The first call of a size may compile it.
  repeating_ = !repeating_ && rows > before && took > curve.median(rows) * 3 / 2;
  if (repeating_) return false;

  const Result<bool> proved = proof_.judge(outputs);
  if (proved == false) return true;
  doubted_ = 0;
  if (rows > before) next_unwanted_ = now + kUnwantedShare * std::min(took, kLongestBudget);
  if (proved) {
    proof_expires_ = now + from_seconds(kProofLastsS * random_.uniform(0.5, 1));
    if (rows >= failed_at_) failed_at_ = 0;
    return true;
  }
  const int earlier = std::exchange(failed_at_, rows);
  if (earlier != rows || before != proof_.rows()) {
    warn_(
        fmt::format("in a test of the model's batches, {}. Calls hold at most {} of {} frames "
                    "until a later test passes",
                    proved.error().message, proof_.rows(), most_));
  }
  back_off_ = earlier == 0 ? kFirstBackOff : std::min(2 * back_off_, kLongestBackOff);
  next_growth_ = now + back_off_;
  return true;
}

}  // namespace leash::server
