// Whether two answers of one model are the same, give or take rounding and its own randomness.
//
// The plan is measured in SI units, and each named value on a scale of its own.
#pragma once

#include <deque>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "server/model.h"

namespace leash::server {

struct Answer {
  std::vector<double> plan;             // Empty unless it could drive.
  std::map<std::string, double> named;  // Those that are finite.
};

Answer answer_in(const RowOutput& output);

// How a row's answer is not its own.
struct Wrong {
  std::string what;
  bool is_anothers = false;
};

// The other rows of a call.
struct Neighbours {
  std::vector<const Answer*> own;  // The right answers, where they are known.
  std::vector<const Answer*> got;  // What the rest got.
};

class Likeness {
 public:
  // Takes any answer, for its size.
  void add(const Answer& answer);
  // Takes two answers to one frame.
  void add_repeat(const Answer& first, const Answer& second);

  [[nodiscard]] int repeats() const { return static_cast<int>(plan_.repeats.size()); }
  [[nodiscard]] bool knows_noise() const;
  [[nodiscard]] bool is_noisy() const { return plan_.noise > 0; }

  // How far apart two plans are. Rounding and noise explain up to 1.
  [[nodiscard]] double gap(const Answer& a, const Answer& b) const;
  // Likewise for a named value.
  [[nodiscard]] double gap(const std::string& name, const Answer& a, const Answer& b) const;
  // The names whose gap is over `least`.
  [[nodiscard]] std::vector<std::string> differing(const Answer& a, const Answer& b,
                                                   double least) const;
  // A model that does not round differently in a batch could tell these plans apart.
  [[nodiscard]] bool are_distinct(const Answer& a, const Answer& b) const;
  // The plan that a row `got` is plainly its `own`, and not the `other`.
  [[nodiscard]] bool tells_apart(const Answer& got, const Answer& own, const Answer& other) const;
  // Judges what a row `got` against its `own`, beside the other rows of its call.
  [[nodiscard]] std::optional<Wrong> judge(const Answer& got, const Answer& own,
                                           const Neighbours& others = {}) const;

  // A gap that neither rounding nor noise explains, with room to spare.
  static constexpr double kWrongGap = 2;

 private:
  struct Spread {
    void add_size(double latest);
    void add_repeat(double apart);

    std::deque<double> sizes;
    std::deque<double> repeats;
    double size = 0;
    double noise = 0;  // Two answers to one frame seldom lie further apart.
  };

  [[nodiscard]] bool has_stray_value(const Answer& got, const Answer& own) const;

  Spread plan_;
  std::map<std::string, Spread> named_;
  bool has_varied_ = false;  // On a repeat.
};

}  // namespace leash::server
