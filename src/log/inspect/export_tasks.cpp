#include <fmt/ostream.h>

#include <nlohmann/json.hpp>
#include <set>

#include "base/csv.h"
#include "log/inspect/dated.h"
#include "log/inspect/json.h"
#include "log/inspect/wall_time.h"

namespace leash::log {
namespace {

// Readers of CSV refuse a whole file for one byte that is no UTF-8.
std::string utf8_cell(const std::string& text) {
  return csv_text(nlohmann::json::parse(json_text(text)).get<std::string>());
}

std::string list_cell(const nlohmann::json& list) {
  return csv_text(list.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace));
}

class TasksExport final : public DatedVisitor {
 public:
  TasksExport(io::Disk& disk, std::ostream& out) : DatedVisitor(disk), out_(out) {}

  void write_boot() {
    for (const Task& task : std::exchange(tasks_, {})) {
      const bool is_inside =
          task.start <= window().to && std::max(task.end, task.seen) >= window().from;
      if (!window().is_all() && !is_inside && task.model_ticks + task.person_ticks == 0) continue;
      const bool is_open = std::max(task.end, task.seen) > window().to;
      const bool is_whole = task.is_recorded && !is_open && task.start >= window().from;
      fmt::print(
          out_, "{},{},{},{},{},{},{},{},{:.2f},{:.2f},{:.3f},{:d},{}\n",
          task.start ? utc_text(*task.start) : "", task.end && !is_open ? utc_text(*task.end) : "",
          boot_cells_, utf8_cell(task.first.task()), utf8_cell(task.first.text()),
          is_open ? "open" : task.outcome, list_cell(task.models), list_cell(task.persons),
          to_seconds(task.model_ticks * kTickPeriod), to_seconds(task.person_ticks * kTickPeriod),
          task.metres, is_whole, list_cell(task.ids));
    }
    by_id_.clear();
    lose_thread();
  }

 private:
  struct Task {
    Instruction first;
    When start;
    When end;
    When seen;  // It was still current then.
    Tick start_tick = 0;
    bool is_recorded = false;  // From its start to its end.
    std::string_view outcome = "unknown";
    std::vector<std::uint32_t> ids;  // Each change of driver takes another.
    std::set<std::string> models;
    std::set<std::string> persons;
    Tick model_ticks = 0;
    Tick person_ticks = 0;
    double metres = 0;
  };

  Task* find(std::uint32_t id) { return by_id_.contains(id) ? &tasks_[by_id_.at(id)] : nullptr; }

  void end(std::uint32_t id, Tick tick, std::string_view outcome) {
    Task* task = find(id);
    if (task == nullptr) return;
    task->end = time_of(tick);
    task->outcome = outcome;
    task->is_recorded = unbroken_from_ && *unbroken_from_ <= task->start_tick;
  }

  // Another task may have begun in what is missing.
  void lose_thread() {
    current_ = 0;
    unbroken_from_.reset();
  }

  void on_any_record(const Record& record) override {
    if (record.has_boot()) {
      write_boot();
      boot_cells_ =
          fmt::format("{},{},{:016x}", csv_text(site()), csv_text(boot().robot()), boot().id());
    }
    if (record.has_done()) end(record.done().instruction(), record.tick(), "done");
    if (record.has_end() && record.end().unfinished() > 0) end(current_, record.tick(), "dropped");
    if (record.has_instruction()) begin(record, record.instruction());
  }

  void begin(const Record& record, const Instruction& next) {
    static constexpr std::array kWords{"unknown", "done", "cancelled", "dropped", "interrupted"};
    const bool goes_on = next.outcome() == Instruction::GOES_ON;
    if (next.outcome() > Instruction::UNSTATED && next.outcome() < std::ssize(kWords)) {
      end(next.follows(), record.tick(), kWords[next.outcome()]);
    } else if (const Task* last = find(current_);
               !goes_on && last != nullptr && !last->end && !record.has_unlisted_since()) {
      end(current_, record.tick(), "unknown");
    }
    current_ = next.id();
    if (next.text().empty()) return;
    if (goes_on && by_id_.contains(next.follows())) {
      by_id_[current_] = by_id_.at(next.follows());
    } else {
      by_id_[current_] = tasks_.size();
      const Tick tick = goes_on ? next.task_began() : record.tick();
      tasks_.push_back(
          {.first = next, .start = time_of(tick), .seen = time_of(tick), .start_tick = tick});
    }
    find(current_)->ids.push_back(current_);
  }

  void on_batch(Tick ticks_run) override {
    if (!unbroken_from_) unbroken_from_ = ticks_run;
    if (Task* task = find(current_); task != nullptr && !task->end) task->seen = time_of(ticks_run);
  }

  void on_damage(const Damage& damage) override {
    DatedVisitor::on_damage(damage);
    if (damage.records_lost) lose_thread();
  }
  void on_cut_short() override { lose_thread(); }

  void on_dated_row(When /*time*/, const Row& row) override {
    Task* task = row.confirmed && row.schedule ? find(row.schedule->instruction()) : nullptr;
    if (task == nullptr) return;
    task->metres += std::abs(row.command.linear_um_s / 1e6) * to_seconds(kTickPeriod);
    if (row.source != Source::kPlan) return;
    const std::string& person = row.schedule->person();
    ++(person.empty() ? task->model_ticks : task->person_ticks);
    person.empty() ? task->models.insert(row.schedule->model_version())
                   : task->persons.insert(person);
  }

  [[nodiscard]] bool needs(Record::BodyCase kind) const override {
    return kind == Record::kInstruction;
  }

  std::ostream& out_;
  std::string boot_cells_;
  std::vector<Task> tasks_;  // Of this boot.
  std::map<std::uint32_t, std::size_t> by_id_;
  std::optional<Tick> unbroken_from_;
  std::uint32_t current_ = 0;  // The instruction that is known to be in force.
};

}  // namespace

Result<Findings> export_tasks(io::Disk& disk, Window window, std::ostream& out) {
  TasksExport tasks(disk, out);
  Result<Findings> findings = tasks.replay_window(window);
  tasks.write_boot();
  return findings;
}

}  // namespace leash::log
