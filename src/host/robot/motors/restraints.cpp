#include "host/robot/motors/restraints.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <future>
#include <tuple>
#include <utility>
#include <vector>

#include "base/try.h"
#include "host/entropy.h"
#include "host/patience.h"
#include "io/disk/posix_disk.h"
#include "io/thread.h"

namespace leash::host {
namespace {

// Only a kill this soon after its file was taken away can lose a restraint.
constexpr Duration kLookPeriod = 200ms;
constexpr const char* kSpareIsBehind = "spare_is_behind";
constexpr const char* kHeld = "held";
constexpr const char* kList = "restraints.json";
// A limit may change many times a second, and the log's syncs share the disk.
constexpr Duration kListRaisePeriod = 5s;
// A disk that takes longer than this counts as failing.
constexpr Tick kMostTicksUnsaved = 2 * kTicksPerSecond;

orders::Key own(orders::Effect effect) { return {orders::Source::kSoftware, effect}; }

bool is_of_stop_node(const orders::Restraint& one) {
  return one.key.source == orders::Source::kStopNode ||
         one.key.source == orders::Source::kNoStopNode;
}

std::size_t count_listed(const orders::Set& set) {
  return std::ranges::count_if(
      set.all(), [](const orders::Restraint& one) { return rules_of(one.key.source).listed; });
}

// A disk that cannot tell may be hiding the file.
bool may_have(io::Disk* disk, const std::string& file) {
  return disk != nullptr && disk->size_of(file).value_or(0).has_value();
}

Result<std::string> read_note(io::Disk& disk, const std::string& file) {
  constexpr std::size_t kMaxBytes = 16 << 20;
  const std::optional<std::uint64_t> bytes = TRY(disk.size_of(file));
  return bytes ? disk.read(file, 0, std::min<std::uint64_t>(*bytes, kMaxBytes)) : std::string();
}

Result<Note> read_numbered(io::Disk& disk, const std::string& file) {
  if (TRY(disk.size_of(file)) == 0) return fail("it is empty");
  return read_note(disk, file).map(Note::from_file);
}

// One follows from the other. If nothing tells, only the log's folder is taken for an old backup.
bool are_related(const Note& first, const Note& spare) {
  if (first.series() != spare.series()) return false;
  return first.number > spare.number ? first.follows_from(spare).value_or(false)
                                     : spare.follows_from(first).value_or(true);
}

std::string draft_of(const std::string& file) { return file + ".new"; }

Result<std::unique_ptr<io::File>> make_draft(io::Disk& disk, const std::string& file) {
  TRY(disk.remove(draft_of(file)));
  return disk.create(draft_of(file));
}

double to_m_s(std::int32_t um_s) { return um_s == guard::kNoSpeedLimit ? HUGE_VAL : um_s / 1e6; }

// A draft counts too, since it is on the disk a sync or two sooner. False if there is neither.
bool load_lists(io::Disk* disk, orders::Set& set) {
  if (disk == nullptr) return false;
  const std::string draft = read_note(*disk, draft_of(kList)).value_or("");
  if (!draft.empty()) set.load(draft);
  if (!may_have(disk, kList)) return !draft.empty();
  set.load(read_note(*disk, kList).value_or(""));
  return true;
}

Result<> save_flag(io::Disk& disk, const std::string& file, bool on, bool changed) {
  if (on) {
    if (!TRY(disk.size_of(file))) return disk.create(file).map([](auto&&) {});
  } else if (changed) {
    // Only an order lifts it, so a file that came with a restored folder stays.
    TRY(disk.remove(file));
  }
  // A create() that failed may have left its file unsynced.
  return changed ? disk.settle(file) : Result<>();
}

}  // namespace

std::filesystem::path spare_folder_for(const std::filesystem::path& log_folder) {
  return (std::filesystem::absolute(log_folder) / "")
      .lexically_normal()
      .parent_path()
      .concat(".restraints");
}

Result<orders::Set> read_saved_restraints(const std::filesystem::path& log_folder) {
  orders::Set set(0);
  double m_s = HUGE_VAL;
  for (const std::filesystem::path& folder : {log_folder, spare_folder_for(log_folder)}) {
    if (!exists(folder)) continue;
    const std::unique_ptr<io::Disk> disk = TRY(io::open_disk(folder));
    m_s = std::min(m_s, TRY(LimitFile(*disk).load()));
    for (const io::FileInfo& file : TRY(disk->list())) {
      if (file.name == kList || (file.name == draft_of(kList) && file.bytes > 0)) {
        set.load(TRY(read_note(*disk, file.name)));
      }
      if (file.name == kHeld) set.impose(own(orders::Effect::kHold));
      if (file.name.starts_with(kStopMark)) set.impose({orders::Source::kStopNode});
    }
  }
  set.keep(own(orders::Effect::kLimit), m_s != HUGE_VAL, {Restraints::to_limit_um_s(m_s)});
  return set;
}

void Restraints::Flag::set(bool on) {
  if (on_.exchange(on) == on) return;
  inherited_ = false;
  changed_ = true;
  if (on) raised_ = true;
  all_->note_change(on);
}

Restraints::Restraints(const io::Clock& clock, io::Disk& disk, io::Warn warn, const HowTo& how_to,
                       std::filesystem::path spare)
    : first_{0, disk},
      spare_folder_(std::move(spare)),
      spare_at_start_(io::open_disk(spare_folder_).value_or(nullptr)),
      warn_(std::move(warn)),
      how_to_lift_others_(how_to.lift_others),
      set_(static_cast<std::uint32_t>(entropy())),
      loop_(clock) {
  load_list();
  held_ = &add(kHeld, "a hold stands from before the restart; to lift it: " + how_to.lift_hold,
               own(orders::Effect::kHold));
  const Result<double> m_s = load_limit();
  set_speed_limit(m_s.value_or(0));
  if (limit_um_s_ != guard::kNoSpeedLimit) {
    limit_inherited_ = true;
    if_limit_inherited_ =
        (m_s ? fmt::format("a speed limit of {:g} m/s stands from before the restart", *m_s)
             : "the speed limit is zero, since " + m_s.error().message) +
        "; to lift it: " + how_to.lift_limit;
    warn_(if_limit_inherited_);
  }
  saved_tightenings_ = tried_tightenings_ = tightenings_;
  timer_.set(clock.now() + kLookPeriod);
  thread_ = std::jthread([this] {
    io::begin_thread("leash-restraint");
    loop_.run();
  });
}

Restraints::~Restraints() {
  loop_.stop();
  thread_.join();
  lead_ += 1h;
  save();
}

Restraints::Receipt Restraints::ask_for_receipt() {
  const Receipt receipt = ++receipts_;
  changed_.ring();
  return receipt;
}

bool Restraints::flush(Duration patience) {
  const auto job = std::make_shared<std::packaged_task<void()>>([this] {
    lead_ += 1h;
    save();
  });
  const std::future<void> done = job->get_future();
  loop_.post([job] { (*job)(); });
  return wait_patiently(
      patience, [&](Duration time) { return done.wait_for(time) == std::future_status::ready; });
}

Result<double> Restraints::load_limit() {
  const double m_s = TRY(first_.limit.load());
  if (!spare_at_start_) return m_s;
  return std::min(m_s, TRY(LimitFile(*spare_at_start_).load()));
}

void Restraints::load_list() {
  for (io::Disk* disk : {&first_.disk, spare_at_start_.get()}) {
    if (load_lists(disk, set_)) list_ = set_.save();
  }
  listed_ = set_;
  if (count_listed(set_) > 0) warn_(inherited());
  change([](orders::Set&) {});
}

Restraints::Flag& Restraints::add_flag(std::string file, std::string if_inherited) {
  orders::Key key{orders::Source::kBase, orders::Effect::kStop, file};
  return add(std::move(file), std::move(if_inherited), std::move(key));
}

Restraints::Flag& Restraints::add_mark(std::string file, std::string if_inherited) {
  return add(std::move(file), std::move(if_inherited), std::nullopt);
}

Restraints::Flag& Restraints::add(std::string file, std::string if_inherited,
                                  std::optional<orders::Key> key) {
  const bool saved = may_have(&first_.disk, file) || may_have(spare_at_start_.get(), file);
  if (saved) warn_(if_inherited);
  const std::lock_guard lock(flags_mutex_);
  Flag& flag = flags_.emplace_back();
  flag.all_ = this;
  flag.key_ = std::move(key);
  flag.file_ = std::move(file);
  flag.if_inherited_ = std::move(if_inherited);
  flag.on_ = flag.inherited_ = flag.to_save_ = saved;
  return flag;
}

Result<std::string> Restraints::open_note(const std::string& file) {
  Result<Note> note = read_numbered(first_.disk, file);
  // With no spare the disk may be new, and a backup of the old one may hold any number.
  Note last{.number = Note::begin_series(entropy())};
  // The spare is written first, so it is the later, unless it was restored or could not be written.
  if (may_have(spare_at_start_.get(), file)) {
    Result<Note> spare = read_numbered(*spare_at_start_, file);
    const Note first = note.value_or(Note());
    // An older release wrote no number. A text that could not have had one is damaged.
    const bool is_numbered = spare && spare->number != 0;
    const bool unrelated = is_numbered && first.number != 0 && !are_related(first, *spare);
    const bool is_older =
        spare && !unrelated && spare->number < first.number && spare->to_file() != spare->text;
    const bool in_doubt = (!spare || !note || spare->text != note->text) &&
                          (unrelated || may_have(&first_.disk, kSpareIsBehind));
    if (is_numbered && !unrelated) last = std::ranges::max(first, *spare, {}, &Note::number);
    if (!is_older) note = in_doubt ? fail("its two copies differ") : std::move(spare);
  }
  last.text.clear();
  last.begin_boot(static_cast<std::uint32_t>(entropy()));
  const std::lock_guard lock(flags_mutex_);
  last_numbers_.try_emplace(file, last);
  return TRY(std::move(note)).text;
}

void Restraints::set_note(const std::string& file, std::string text) {
  const std::lock_guard lock(flags_mutex_);
  Note& last = last_numbers_[file];
  if (notes_[file].text != text) notes_[file] = {std::move(text), ++last.number, last.boots};
  changed_.ring();
}

std::int32_t Restraints::to_limit_um_s(double m_s) {
  return static_cast<std::int32_t>(
      m_s > 0 ? std::min<double>(std::round(m_s * 1e6), guard::kNoSpeedLimit) : 0);
}

void Restraints::set_speed_limit(double m_s) {
  const std::int32_t um_s = to_limit_um_s(m_s);
  limit_inherited_ = false;
  if (const std::int32_t was = limit_um_s_.exchange(um_s); was != um_s) note_change(um_s < was);
}

void Restraints::set_hold(bool hold) {
  held_->set(hold);
  if (hold) held_since_tick_ = true;
}

void Restraints::note_change(bool stricter) {
  if (stricter) ++tightenings_;
  changed_.ring();
}

// A signal handler cannot wait for the Set, so there the atomics are the truth.
void Restraints::read_atomics() {
  for (Flag& flag : flags_) {
    if (!flag.key_) continue;
    if (flag.raised_.exchange(false)) set_.withdraw(*flag.key_);
    set_.keep(*flag.key_, flag.on_);
  }
  const std::int32_t um_s = limit_um_s_;
  set_.keep(own(orders::Effect::kLimit), um_s != guard::kNoSpeedLimit, {um_s});
}

void Restraints::change(const std::function<void(orders::Set&)>& change) {
  const std::lock_guard lock(flags_mutex_);
  read_atomics();
  const orders::Set before = set_;
  change(set_);
  orders::Strictest others;
  bool awaits_stop_node = false;
  guard::RimLimit rim;
  for (const orders::Restraint& one : set_.all()) {
    const orders::Source source = one.key.source;
    if (is_of_stop_node(one)) {
      awaits_stop_node = true;
    } else if (source != orders::Source::kSoftware && source != orders::Source::kBase) {
      others.add(one);
    }
    if (one.terms.reach_um > 0) {
      rim = {std::min(rim.um_s, one.terms.um_s), std::max(rim.reach_um, one.terms.reach_um)};
    }
  }
  // The stop is set first and cleared last, so that no tick finds the robot freer than either Set.
  if (others.stopped) others_stop_.set(true);
  if (awaits_stop_node) nodes_stop_.set(true);
  if (others.held) others_hold_.set(true);
  others_limit_um_s_ = std::min(others_limit_um_s_.load(), others.limit_um_s);
  write_atomics(before);
  others_limit_um_s_ = others.limit_um_s;
  rim_ = rim;
  others_hold_.set(others.held);
  others_stop_.set(others.stopped);
  nodes_stop_.set(awaits_stop_node);
  const bool stricter = !before.covers(set_);
  if (stricter || count_listed(set_) != count_listed(before)) note_change(stricter);
}

// Only what has changed, since a signal handler may have spoken meanwhile.
void Restraints::write_atomics(const orders::Set& before) {
  const auto limit_in = [](const orders::Set& set) {
    const orders::Restraint* limit = set.find(own(orders::Effect::kLimit));
    return limit == nullptr ? guard::kNoSpeedLimit : limit->terms.um_s;
  };
  if (limit_in(set_) != limit_in(before)) set_speed_limit(limit_in(set_) / 1e6);
  for (Flag& flag : flags_) {
    const bool on = flag.key_ && set_.find(*flag.key_) != nullptr;
    if (!flag.key_ || on == (before.find(*flag.key_) != nullptr)) continue;
    &flag == held_ ? set_hold(on) : flag.set(on);
    flag.raised_ = false;
  }
}

Restraints::InForce Restraints::take() {
  InForce now;
  now.stopped = others_stop_.take();
  now.awaits_stop_node = nodes_stop_.take();
  now.limit_um_s = std::min(limit_um_s_.load(), others_limit_um_s_.load());
  static_assert(decltype(rim_)::is_always_lock_free);
  now.rim = rim_;
  now.held = others_hold_.take();
  now.held |= held_since_tick_.exchange(false) || held_->is_set();
  if (saved_tightenings_ >= awaited_tightenings_) {
    awaited_tightenings_ = tightenings_;
    ticks_unsaved_ = 0;
  }
  const bool overdue = ++ticks_unsaved_ > kMostTicksUnsaved || saving_fails_;
  now.unsaved =
      overdue && saved_tightenings_ < awaited_tightenings_ &&
      (now.awaits_stop_node || static_cast<orders::Strictest&>(now) != orders::Strictest{});
  return now;
}

orders::Strictest Restraints::strictest() {
  const std::lock_guard lock(flags_mutex_);
  read_atomics();
  return set_.strictest();
}

std::vector<std::string> Restraints::standing(bool only_at_rest) {
  const std::lock_guard lock(flags_mutex_);
  read_atomics();
  std::vector<std::string> phrases;
  for (const orders::Restraint& one : set_.all()) {
    if (!only_at_rest || one.terms.um_s == 0) phrases.push_back(one.describe());
  }
  return phrases;
}

std::string Restraints::inherited() const {
  std::vector<std::string> sentences;
  const std::lock_guard lock(flags_mutex_);
  for (const Flag& flag : flags_) {
    if (flag.inherited_) sentences.emplace_back(flag.if_inherited_);
  }
  if (limit_inherited_) sentences.emplace_back(if_limit_inherited_);
  for (const orders::Restraint& one : set_.all()) {
    if (!one.inherited) continue;
    const bool is_pause = one.key.source == orders::Source::kFleetPause;
    sentences.push_back(fmt::format("{}, stands from before the restart; to lift it: {}",
                                    one.describe(),
                                    is_pause ? "send stopPause" : how_to_lift_others_));
  }
  return fmt::to_string(fmt::join(sentences, "; "));
}

// Only the raising of a limit may wait. One that keeps changing is saved with numbers in reserve,
// and with its own again once the list has aged.
void Restraints::update_list(Instant now) {
  constexpr io::Rate kExactLists{.interval = kListRaisePeriod, .burst = 8};
  const std::lock_guard lock(flags_mutex_);
  const bool suffices = listed_.covers(set_) && count_listed(listed_) == count_listed(set_);
  if (suffices && (now < list_ages_at_ || set_.save() == listed_.save())) return;
  const orders::Set saved = std::exchange(listed_, set_);
  if (!exact_lists_.try_take(now, kExactLists)) listed_.reserve(saved);
  list_ = listed_.save();
  list_ages_at_ = now + kListRaisePeriod;
}

// Each change costs a sync on each Shelf, so a hold that keeps changing is saved as a hold.
void Restraints::update_flags(Instant now) {
  constexpr io::Rate kLifts{.interval = 5s, .burst = 8};
  const std::lock_guard lock(flags_mutex_);
  for (Flag& flag : flags_) {
    if (!flag.changed_.exchange(false)) continue;
    const bool on = flag.on_;
    if (!on && !flag.lifts_.try_take(now, kLifts)) {
      flag.changed_ = true;
    } else if (!std::exchange(flag.to_save_, on) || !on) {
      flag.unsaved_.fill(true);
    }
  }
}

// What restrains the robot further goes to one Shelf, ahead of all else. So this is called between
// any two syncs of the rest. Whatever fails here is tried again with the rest.
void Restraints::save_stricter(Instant now) {
  const std::uint64_t tightenings = tightenings_;
  if (std::exchange(tried_tightenings_, tightenings) == tightenings) return;
  Shelf& shelf = spare_ ? *spare_ : first_;
  const auto saves_flags = [&] {
    update_flags(now);
    return save_flags(shelf).has_value();
  };
  saves_flags();
  const bool limit = shelf.limit.save(now, to_m_s(limit_um_s_)).has_value();
  const bool flags = saves_flags();
  if (writes_list_ == &shelf) {
    tried_tightenings_ = 0;
    return;
  }
  update_list(now);
  if (save_list(shelf, now) && flags && limit) note_saved(tightenings);
}

void Restraints::note_saved(std::uint64_t tightenings) {
  saved_tightenings_ = std::max(saved_tightenings_.load(), tightenings);
}

void Restraints::save() {
  constexpr Duration kRetry = 1s;
  const Instant now = loop_.clock().now() + lead_;
  const Receipt receipts = receipts_;
  const std::uint64_t tightenings = tightenings_;
  // This comes first, so that a note tells of no restraint that is yet to be saved.
  std::unique_lock lock(flags_mutex_);
  const Notes notes = notes_;
  lock.unlock();
  save_stricter(now);
  update_list(now);
  update_flags(now);
  const Result<> spared = save_spare(now, notes);
  // A restart inherits what either copy holds.
  const bool in_spare = spared && spare_;
  if (in_spare) note_saved(tightenings);
  const bool is_behind = !spared && (spare_ || spare_at_start_);
  if (is_behind != may_have(&first_.disk, kSpareIsBehind)) {
    std::ignore = save_flag(first_.disk, kSpareIsBehind, is_behind, true);
  }
  const Result<> saved = save_on(first_, now, notes);
  if (saved) {
    note_saved(tightenings);
    saved_receipts_ = receipts;
  }
  saving_fails_ = !saved && !in_spare;
  if (!saved) {
    timer_.set(now + kRetry - lead_);
    return warnings_.say(
        now, "a restart now would forget the last limit, hold, fault or stop, or its lifting: " +
                 saved.error().message);
  }
  timer_.set(std::min(first_.limit.next_due(), now + kLookPeriod) - lead_);
  if (!spared && !std::exchange(told_of_spare_, true)) {
    warn_(fmt::format(
        "limits, faults and stops have no second copy, so moving the log's folder would lift "
        "them: {}; make {} and give it to this user",
        spared.error().message, spare_folder_.string()));
  }
}

Result<> Restraints::save_spare(Instant now, const Notes& notes) {
  if (!spare_) {
    std::unique_lock lock(flags_mutex_);
    const bool restrained = limit_um_s_ != guard::kNoSpeedLimit || !notes.empty() ||
                            !list_.empty() || std::ranges::any_of(flags_, &Flag::is_set);
    lock.unlock();
    if (spare_folder_.empty() || !(restrained || spare_at_start_)) return {};
    TRY(spare_volume_.check_mounted());
    spare_disk_ = TRY(io::make_disk(spare_folder_));
    // A limit that cannot be read is written over.
    std::ignore = spare_.emplace(Shelf{1, *spare_disk_}).limit.load();
  }
  TRY(save_on(*spare_, now, notes));
  if (!spare_->list_draft) spare_->list_draft = TRY(make_draft(spare_->disk, kList));
  return {};
}

Result<> Restraints::save_on(Shelf& shelf, Instant now, const Notes& notes) {
  const auto then_stricter = [&](Result<> saved) {
    save_stricter(now);
    return saved;
  };
  save_stricter(now);
  const Result<> flags = then_stricter(save_flags(shelf));
  const Result<> limit = then_stricter(shelf.limit.save(now, to_m_s(limit_um_s_)));
  const Result<> list = then_stricter(save_list(shelf, now));
  TRY(limit);
  TRY(list);
  TRY(flags);
  for (const auto& [file, note] : notes) {
    TRY(then_stricter(save_text(shelf, now, file, note.to_file())));
  }
  return {};
}

Result<> Restraints::save_flags(Shelf& shelf) {
  Result<> all;
  std::unique_lock lock(flags_mutex_);
  // NOLINTNEXTLINE(modernize-loop-convert): one may be added while the lock is let go.
  for (std::size_t i = 0; i < flags_.size(); ++i) {
    Flag& flag = flags_[i];
    lock.unlock();
    bool& unsaved = flag.unsaved_.at(shelf.number);
    const Result<> saved = save_flag(shelf.disk, flag.file_, flag.to_save_, unsaved);
    unsaved = !saved && (unsaved || flag.to_save_);
    if (!saved) all = saved;
    lock.lock();
  }
  return all;
}

Result<> Restraints::save_list(Shelf& shelf, Instant now) {
  const Shelf* outer = std::exchange(writes_list_, &shelf);
  Result<> saved = save_text(shelf, now, kList, list_);
  writes_list_ = outer;
  return saved;
}

Result<> Restraints::save_text(Shelf& shelf, Instant now, const std::string& file,
                               std::string text) {
  io::Disk& disk = shelf.disk;
  std::string& written = shelf.written[file];
  if (text.empty() || (text == written && TRY(disk.size_of(file)) == text.size())) {
    return {};
  }
  written.clear();
  std::unique_ptr<io::File> writer = file == kList ? std::move(shelf.list_draft) : nullptr;
  if (!writer || !TRY(disk.size_of(draft_of(file)))) {
    writer = TRY(make_draft(disk, file));
    save_stricter(now);
  }
  TRY(writer->append(text));
  TRY(writer->sync());
  save_stricter(now);
  TRY(disk.rename(draft_of(file), file));
  written = std::move(text);
  return {};
}

}  // namespace leash::host
