#include "python/desk.h"

#include <pybind11/stl.h>
#include <pybind11/stl/filesystem.h>

#include <unistd.h>
#include <future>
#include <thread>

#include "desk/console.h"

namespace leash::python {
namespace {

namespace py = pybind11;
using namespace py::literals;
using desk::Desk;
using desk::Phase;
using desk::View;

constexpr Duration kDeskPollPeriod = 2ms;
constexpr double kDeskTimeoutS = 5;

py::object lenient_text(const std::string& bytes) {
  return py::bytes(bytes).attr("decode")("utf-8", "replace");
}

[[noreturn]] void raise_as(const py::object& type, const std::string& words) {
  PyErr_SetObject(type.ptr(), lenient_text(words).ptr());
  throw py::error_already_set();
}

[[noreturn]] void raise_desk_error(const std::string& words) {
  raise_as(py::module_::import("leash").attr("DeskError"), words);
}

template <typename T>
T or_value_error(Result<T> result) {
  if (!result)
    raise_as(py::reinterpret_borrow<py::object>(PyExc_ValueError), result.error().message);
  return or_throw(std::move(result));
}

// The Console has a thread of its own, which never waits for Python.
class RunningDesk {
 public:
  explicit RunningDesk(const control_room::Operator& caller)
      : running_(std::make_unique<Running>(or_value_error(control_room::access_of(caller)))) {}
  // A child of a fork has no thread to end.
  ~RunningDesk() {
    if (getpid() != process_) std::ignore = running_.release();
  }

  void close() {
    check_process();
    running_.reset();
  }

  View view() {
    return use([this](Instant, Desk&) { return running_->console.view(); });
  }

  desk::Listing listing() {
    return use([this](Instant now, Desk& desk) {
      desk.follow_queue(now);
      return running_->console.queue();
    });
  }

  py::list queue(double timeout_s) {
    desk::Listing found;
    const auto is_known = [&] { return found.mute.empty() || !found.robots.empty(); };
    await(timeout_s, [&](const View&) {
      found = listing();
      return is_known();
    });
    if (!is_known())
      raise_desk_error("the queue is not known, with no answer from " + found.mute[0]);
    py::list list;
    for (const auto& [robot, why, waited_s] : found.robots) {
      list.append(py::dict("robot"_a = lenient_text(robot), "why"_a = lenient_text(why),
                           "waited_s"_a = waited_s));
    }
    return list;
  }

  void watch(const std::string& robot, double timeout_s) {
    or_value_error(use([&](Instant now, Desk& desk) { return desk.watch(now, robot); }));
    const View seen =
        await(timeout_s, [](const View& one) { return one.is_heard || !one.mistake.empty(); });
    if (!seen.mistake.empty()) or_value_error<void>(fail("{}", seen.mistake));
    if (!seen.is_heard) raise_desk_error(seen.obstacle);
  }

  desk::Picture picture(double timeout_s) {
    std::optional<desk::Picture> found;
    const View seen = await(timeout_s, [&](const View&) {
      use([&](Instant, const Desk& desk) {
        if (desk.picture() != nullptr && desk.picture()->serial != last_) found = *desk.picture();
      });
      return found.has_value();
    });
    if (!found) raise_desk_error("no new picture came: " + seen.obstacle);
    last_ = found->serial;
    return *std::move(found);
  }

  void take(const desk::Taking& taking, double timeout_s) {
    or_value_error(desk::check(taking));
    await(timeout_s, [](const View& one) { return one.is_heard; });
    const Result<> begun = use([&](Instant now, Desk& desk) { return desk.take(now, taking); });
    if (!begun) raise_desk_error(begun.error().message);
    const View seen = await(timeout_s, [](const View& one) {
      return one.confirmed || one.phase < Phase::kTaking || one.phase > Phase::kCutOff;
    });
    if (seen.phase == Phase::kDriving) return;
    if (seen.phase == Phase::kContested) raise_desk_error(seen.others.back() + " has taken it too");
    raise_desk_error(seen.phase == Phase::kTaking || seen.phase == Phase::kCutOff
                         ? "the robot has not confirmed the takeover, which stands: " +
                               (seen.news.empty() ? seen.obstacle : seen.news)
                         : seen.news);
  }

  void hand_back(double timeout_s) {
    const Result<> begun = use([](Instant now, Desk& desk) { return desk.hand_back(now); });
    if (!begun) raise_desk_error(begun.error().message);
    const auto is_over = [](const View& one) { return one.phase != Phase::kHandingBack; };
    if (const View seen = await(timeout_s, is_over); !is_over(seen))
      raise_desk_error("the relays have not confirmed that it is handed back. " + seen.news);
  }

  bool drive(const desk::Picture& picture, double v, double w) {
    if (!std::isfinite(v) || !std::isfinite(w)) throw py::value_error("a speed must be finite");
    return use([&](Instant now, Desk& desk) { return desk.drive(now, picture.serial, v, w); });
  }

 private:
  struct Running {
    explicit Running(const control_room::Access& access) : console(loop, access) {}
    ~Running() { loop.stop(); }

    io::Loop loop;
    desk::Console console;
    std::jthread thread{[this] { loop.run(); }};
  };

  void check_process() const {
    if (getpid() != process_) raise_desk_error("a desk works only in the process that opened it");
  }

  // It keeps Python's lock, so no other thread can close the desk meanwhile.
  template <typename Act>
  std::invoke_result_t<Act, Instant, Desk&> use(const Act& act) {
    check_process();
    if (!running_) raise_desk_error("the desk is closed");
    const auto task = std::make_shared<std::packaged_task<decltype(use(act))()>>(
        [&] { return running_->console.use(act); });
    auto result = task->get_future();
    running_->loop.post([task] { (*task)(); });
    return result.get();
  }

  View await(double timeout_s, const std::function<bool(const View&)>& is_enough) {
    if (!(timeout_s >= 0 && timeout_s <= 3600))
      throw py::value_error("a timeout must be 0 to 3600 s");
    const io::Clock& clock = io::system_clock();
    for (const Instant end = clock.now() + from_seconds(timeout_s);;) {
      use([](Instant now, Desk& desk) { desk.attend(now); });
      View seen = view();
      if (is_enough(seen) || clock.now() >= end) return seen;
      if (PyErr_CheckSignals() != 0) throw py::error_already_set();
      const py::gil_scoped_release others_may_run;
      std::this_thread::sleep_for(kDeskPollPeriod);
    }
  }

  const pid_t process_ = getpid();
  std::unique_ptr<Running> running_;
  std::uint64_t last_ = 0;  // The last picture that was handed out.
};

py::dict state_of(RunningDesk& desk) {
  const View view = desk.view();
  py::list others;
  for (const std::string& name : view.others) others.append(lenient_text(name));
  return py::dict("phase"_a = name_of(view.phase), "confirmed"_a = view.confirmed,
                  "others"_a = others, "obstacle"_a = lenient_text(view.obstacle),
                  "news"_a = lenient_text(view.news), "task"_a = lenient_text(view.task),
                  "moves"_a = view.moves, "top_m_s"_a = view.top_m_s,
                  "top_rad_s"_a = view.top_rad_s);
}

}  // namespace

void bind_desk(py::module_& module) {
  module.attr("DeskError") = py::reinterpret_steal<py::object>(
      PyErr_NewException("leash.DeskError", PyExc_RuntimeError, nullptr));
  py::class_<desk::Picture>(module, "Picture")
      .def_property_readonly("jpeg", [](const desk::Picture& self) { return py::bytes(self.jpeg); })
      .def_property_readonly("age", [](const desk::Picture& self) {
        return to_seconds(io::system_clock().now() - self.captured);
      });
  py::class_<RunningDesk>(module, "Desk")
      .def(py::init([](const std::filesystem::path& key, std::vector<std::string> relays) {
             return std::make_unique<RunningDesk>(control_room::Operator{key, std::move(relays)});
           }),
           "key"_a, "relays"_a = py::tuple())
      .def("queue", &RunningDesk::queue, py::kw_only(), "timeout"_a = kDeskTimeoutS)
      .def("mute_relays", [](RunningDesk& self) { return self.listing().mute; })
      .def("watch", &RunningDesk::watch, "robot"_a, py::kw_only(), "timeout"_a = kDeskTimeoutS)
      .def("picture", &RunningDesk::picture, py::kw_only(), "timeout"_a = kDeskTimeoutS)
      .def(
          "take",
          [](RunningDesk& self, const std::string& why, double top_speed, bool from_others,
             double timeout) {
            self.take({why, top_speed, from_others}, timeout);
          },
          py::kw_only(), "why"_a, "top_speed"_a = desk::kUsualTopMS, "from_others"_a = false,
          "timeout"_a = kDeskTimeoutS)
      .def("drive", &RunningDesk::drive, "picture"_a, "v"_a, "w"_a)
      .def("hand_back", &RunningDesk::hand_back, py::kw_only(), "timeout"_a = kDeskTimeoutS)
      .def("state", &state_of)
      .def("close", &RunningDesk::close)
      .def("__enter__", [](const py::object& self) { return self; })
      .def("__exit__", [](RunningDesk& self, const py::args&) { self.close(); });
}

}  // namespace leash::python
