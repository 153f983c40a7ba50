#include "lab/report/table.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <numeric>
#include <span>
#include <sstream>

#include "base/time.h"
#include "lab/report/conclude.h"

namespace leash::report {
namespace {

using audit::to_ms;

constexpr std::size_t kColumns = 80;
constexpr std::size_t kMostRemarks = 8;  // Of each kind; report.json has them all.

// Such as "12,345".
std::string whole(auto number) {
  const auto rounded = std::llround(number);
  return fmt::format("{}{}", rounded < 0 ? "-" : "", fmt::group_digits(std::abs(rounded)));
}

// Rounded up, so that a worst case never looks better than it was.
std::string ms(Duration time) { return whole(std::ceil(to_ms(time))) + " ms"; }

std::string percent(double share) { return fmt::format("{:.1f}%", 100 * share); }

void add_promises(const audit::Report& report, std::vector<Line>& lines) {
  const audit::Verdict& verdict = report.verdict;
  const auto promise = [&](audit::Promise which, std::string words) {
    const std::int64_t count = verdict.broken[which].count;
    lines.push_back({fmt::format("P{} {}", which + 1, words),
                     count == 0 ? "kept" : fmt::format("BROKEN x {}", whole(count)), true,
                     count > 0});
  };
  promise(audit::kFresh, "Never acts on an old picture");
  lines.push_back({"oldest picture when a plan started", ms(verdict.oldest_at_start)});
  lines.push_back({"oldest picture still steering", ms(verdict.oldest_at_end)});
  promise(audit::kOrdered, "Follows plans in order");
  lines.push_back({"plans followed", whole(verdict.plans)});
  promise(audit::kStops, "Stops within 300 ms without a plan");
  lines.push_back({"slowest stop", ms(verdict.stopping.max())});
  promise(audit::kBounded, "Keeps its speed limits and its beat");
  lines.push_back({"top speed", fmt::format("{:.2f} m/s", verdict.top_speed_um_s / 1e6)});
  if (report.witnessed) {
    lines.push_back({"latest tick", fmt::format("{:.1f} ms", to_ms(verdict.lateness.max()))});
  }
  lines.push_back({"ticks missed", whole(verdict.missed_ticks)});
  promise(audit::kLogged, "Logs every command");
  lines.push_back({"commands checked", whole(verdict.commands)});
}

void add_work(const audit::Report& report, std::vector<Line>& lines) {
  lines.push_back({"Distance driven", whole(report.metres) + " m", true});
  lines.push_back(
      {"for each second of a server", fmt::format("{:.3f} m", report.metres_per_server_s)});
  lines.push_back({"trips an hour", whole(report.trips_per_hour)});
  lines.push_back({"time with a plan, when wanting to move", percent(report.planned_time_share)});
  lines.push_back(
      {"stops for want of a plan, per 100 m", fmt::format("{:.1f}", report.stops_per_100m)});
  lines.push_back({"jolts of the brake, per metre", fmt::format("{:.2f}", report.jolts_per_m)});
  lines.push_back({"distance rolled with no plan", percent(report.unleased_share)});
  lines.push_back({"longest wait to advance a metre", fmt::format("{:.1f} s", report.wait_max_s)});
  lines.push_back({"servers busy", percent(report.pool_busy)});
  lines.push_back({"of that, work that steered nothing", percent(report.wasted_share)});
}

// The worst cell and the worst place. report.json has them all.
void add_media(const audit::Report& report, std::vector<std::string>& remarks) {
  std::pair<double, std::string> fullest;
  for (const auto& [radio, cells] : report.media.radios) {
    for (std::size_t cell = 0; cell < cells.size(); ++cell) {
      fullest = std::max(fullest, {cells[cell].air_share, fmt::format("{}:{}", radio, cell)});
    }
  }
  if (fullest.first > 0) {
    remarks.push_back(fmt::format(
        "The fullest cell, {}, was sending for {} of the time. Of the frames' bytes, {} reached no "
        "server. Robots changed relay {} times.",
        fullest.second, percent(fullest.first), percent(report.unused_frame_share),
        whole(report.relay_moves)));
  }
  if (report.places.size() > 1) {
    const auto& [name, ride] = *std::ranges::min_element(
        report.places, {}, [](const auto& place) { return place.second.fresh_share; });
    remarks.push_back(fmt::format(
        "At the worst served place, {}, robots had a plan for {} of their ticks on trips.", name,
        percent(ride.fresh_share)));
  }
  for (const std::string& caveat : report.media.caveats) remarks.push_back(caveat + '.');
}

// Such as "kill of relays:0".
std::string name_of(const audit::FaultMark& fault) { return fault.kind + " of " + fault.target; }

std::string sentence_on(const audit::Report& report, const audit::SpellMark& spell) {
  const auto faults = std::span(report.faults).subspan(spell.first, spell.end - spell.first);
  std::string text = fmt::format("At {:g} s, {}", to_seconds(spell.at), name_of(faults.front()));
  if (faults.size() == 2) text += " and " + name_of(faults.back());
  if (faults.size() > 2) text += fmt::format(" and {} more faults", whole(faults.size() - 1));
  if (spell.metres_lost) text += fmt::format(" cost {} m", whole(*spell.metres_lost));
  text += ": ";
  if (spell.pace_during) {
    text +=
        fmt::format("the fleet drove {:.1f} m/s{}, and ", *spell.pace_during,
                    spell.pace_before ? fmt::format(" ({:.1f} before)", *spell.pace_before) : "");
  }
  text += "robots went without a plan for at most " + ms(spell.longest_lapse);
  const auto failover =
      std::ranges::find(report.failovers, spell.at, [](auto& one) { return one.fault.at; });
  if (faults.size() > 1 || failover == report.failovers.end()) return text;
  return text + fmt::format(". Of those relays' robots, {} of {} stopped", failover->robots_stopped,
                            failover->without_lease.count());
}

std::string ticks_missed(std::int64_t count) {
  return count == 1 ? "1 tick was missed" : whole(count) + " ticks were missed";
}

void add_some(const std::vector<std::string>& sentences, std::vector<std::string>& remarks) {
  for (std::size_t i = 0; i < std::min(sentences.size(), kMostRemarks); ++i) {
    remarks.push_back(sentences[i] + '.');
  }
  if (sentences.size() > kMostRemarks) {
    remarks.push_back(fmt::format("And {} more like that.", sentences.size() - kMostRemarks));
  }
}

std::string wrapped(const std::string& sentence) {
  std::string text;
  std::string line = "-";
  std::istringstream words(sentence);
  for (std::string word; words >> word;) {
    if (line.size() + word.size() >= kColumns) text += std::exchange(line, " ") + '\n';
    line += ' ' + word;
  }
  return text + line + '\n';
}

}  // namespace

std::vector<Line> table_of(const audit::Report& report) {
  std::vector<Line> lines{{"Plans expire after", ms(report.limits.expire_after), true},
                          {"robots", whole(report.robots)}};
  if (report.witnessed) {
    lines.push_back({"server slots", whole(report.slots)});
    lines.push_back({"time measured", fmt::format("{:g} s", to_seconds(report.duration))});
  }
  add_promises(report, lines);
  if (report.witnessed) add_work(report, lines);
  return lines;
}

std::string headline_of(const audit::Report& report) {
  if (report.broken_promises > 0) {
    return fmt::format("PROMISES WERE BROKEN: {} in all.", whole(report.broken_promises));
  }
  if (!report.witnessed) return "These logs show no broken promise.";
  if (!report.crashes.empty()) return "No promise was broken, but a node crashed.";
  return report.verdict.plans == 0 ? "No promise was broken, but no robot moved."
                                   : "All five promises were kept.";
}

std::vector<std::size_t> worst_spells_first(const audit::Report& report) {
  std::vector<std::size_t> places(report.spells.size());
  std::iota(places.begin(), places.end(), 0);
  std::ranges::stable_sort(places, {}, [&](std::size_t place) {
    const audit::SpellMark& spell = report.spells[place];
    return std::pair(-spell.metres_lost.value_or(0), spell.pace_during.value_or(HUGE_VAL));
  });
  return places;
}

std::vector<std::string> remarks_on(const audit::Report& report) {
  const audit::Verdict& verdict = report.verdict;
  std::vector<std::string> remarks;
  remarks.reserve(report.findings.size());
  for (const std::string& finding : report.findings) remarks.push_back(finding + '.');
  if (verdict.ticks_past_500ms > 0) {
    remarks.push_back(fmt::format(
        "Plans drove past 500 ms: robots travelled {} m on pictures older than that, the oldest "
        "{}. The limit was set to {}.",
        whole(static_cast<double>(verdict.um_past_500ms) / 1e6), ms(verdict.oldest_at_end),
        ms(report.limits.expire_after)));
  }
  if (verdict.frozen_ticks > 0) {
    remarks.push_back(ticks_missed(verdict.frozen_ticks) +
                      " while the scenario had the robot frozen.");
  }
  if (verdict.held_up_ticks > 0) {
    remarks.push_back(ticks_missed(verdict.held_up_ticks) +
                      " while the machine was held up, as a bare timer shows.");
  }
  if (verdict.doubtful_ticks > 0) {
    remarks.push_back(ticks_missed(verdict.doubtful_ticks) +
                      " amid short stalls of the machine. These may be the cause, but are no "
                      "excuse. Repeat the run on a calmer machine.");
  }
  add_some(report.crashes, remarks);
  add_media(report, remarks);
  std::vector<std::string> orders;
  orders.reserve(report.orders.size());
  for (const audit::FaultMark& order : report.orders) {
    orders.push_back(fmt::format("From {:g} to {:g} s, an operator's {}", to_seconds(order.at),
                                 to_seconds(order.until), name_of(order)));
  }
  add_some(orders, remarks);
  std::vector<std::string> spells;
  for (const std::size_t place : worst_spells_first(report))
    spells.push_back(sentence_on(report, report.spells[place]));
  add_some(spells, remarks);
  if (!report.spells.empty() && !report.spells.front().metres_lost) {
    remarks.emplace_back(
        "The metres that faults cost are not known. `leash sim --twins all` finds them, by running "
        "the scenario again without each.");
  }
  for (const std::string& what : report.unchecked) remarks.push_back("Not checked: " + what + '.');
  return remarks;
}

std::string to_text(const std::vector<audit::Report>& reports) {
  const bool several = reports.size() > 1;
  const auto cell = [&](const std::string& text) {
    return fmt::format(" {:>{}}", text, several ? 11 : 15);
  };
  const auto title = [&](const audit::Report& report) {
    return fmt::format("Run {}", &report - reports.data() + 1);
  };
  std::string titles(44, ' ');
  std::vector<std::string> rows;
  for (const audit::Report& report : reports) {
    titles += cell(title(report));
    std::size_t row = 0;
    for (const Line& line : table_of(report)) {
      if (row == rows.size()) {
        rows.push_back(
            fmt::format(fmt::runtime(line.heading ? "\n{:<44}" : "   {:<41}"), line.label));
      }
      rows[row++] += cell(line.value);
    }
  }
  std::string text = several ? titles : "";
  for (const std::string& row : rows) text += row + '\n';
  for (const audit::Report& report : reports) {
    text += '\n';
    if (several) text += title(report) + ": ";
    text += headline_of(report) + '\n';
    for (const std::string& remark : remarks_on(report)) text += wrapped(remark);
  }
  return text;
}

}  // namespace leash::report
