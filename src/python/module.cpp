// The Python module. leash/__init__.pyi describes it, and a test holds both to leash/robot.h.
#include <pybind11/stl.h>
#include <pybind11/stl/filesystem.h>

#include "leash/base_test.h"
#include "python/casters.h"
#include "python/desk.h"
#include "python/operator.h"
#include "python/running_robot.h"

namespace leash::python {
namespace {

namespace py = pybind11;
using namespace py::literals;

// Models and relays may send bytes that are not UTF-8.
py::str text(const std::string& bytes) {
  return py::bytes(bytes).attr("decode")("utf-8", "replace");
}

template <typename Owner>
auto text_of(std::string Owner::*field) {
  return [field](const Owner& owner) { return text(owner.*field); };
}

template <typename Value>
py::class_<Value> value_class(py::module_& module, const char* name) {
  return py::class_<Value>(module, name).def("__repr__", [name](const py::object& self) {
    py::list fields;
    for (const py::handle field : py::type::of(self).attr("__dict__")) {
      if (field.cast<std::string>().starts_with('_')) continue;
      fields.append(py::str("{}={!r}").format(field, self.attr(field)));
    }
    return py::str("{}({})").format(name, py::str(", ").attr("join")(fields));
  });
}

void bind_values(py::module_& module) {
  py::enum_<Robot::State>(module, "State")
      .value("PARKED", Robot::State::kParked)
      .value("WAITING", Robot::State::kWaiting)
      .value("DRIVING", Robot::State::kDriving)
      .value("BRAKING", Robot::State::kBraking)
      .value("HALTED", Robot::State::kHalted)
      .value("HELD", Robot::State::kHeld);
  py::enum_<TaskState>(module, "TaskState")
      .value("UNKNOWN", TaskState::kUnknown)
      .value("CURRENT", TaskState::kCurrent)
      .value("QUEUED", TaskState::kQueued)
      .value("DONE", TaskState::kDone)
      .value("DROPPED", TaskState::kDropped)
      .value("CANCELLED", TaskState::kCancelled)
      .value("REFUSED", TaskState::kRefused);
  value_class<Odometry>(module, "Odometry")
      .def_readonly("measured", &Odometry::measured)
      .def_readonly("x_m", &Odometry::x_m)
      .def_readonly("y_m", &Odometry::y_m)
      .def_readonly("yaw_rad", &Odometry::yaw_rad)
      .def_readonly("linear_m_s", &Odometry::linear_m_s)
      .def_readonly("angular_rad_s", &Odometry::angular_rad_s);
  value_class<TaskStatus>(module, "TaskStatus")
      .def_readonly("id", &TaskStatus::id)
      .def_readonly("state", &TaskStatus::state)
      .def_property_readonly("reason", text_of(&TaskStatus::reason))
      .def_property_readonly("name", text_of(&TaskStatus::name));
  value_class<Halt>(module, "Halt")
      .def_readonly("code", &Halt::code)
      .def_readonly("sentence", &Halt::sentence);
  value_class<OpenTask>(module, "OpenTask")
      .def_readonly("id", &OpenTask::id)
      .def_property_readonly("instruction", text_of(&OpenTask::instruction))
      .def_readonly("priority", &OpenTask::priority)
      .def_property_readonly("name", text_of(&OpenTask::name));
  value_class<Answer>(module, "Answer")
      .def_readonly("task", &Answer::task)
      .def_readonly("captured", &Answer::captured)
      .def_property_readonly("model_version", text_of(&Answer::model_version))
      .def_property_readonly("values",
                             [](const Answer& answer) {
                               py::dict values;
                               for (const auto& [name, value] : answer.values) {
                                 values[text(name)] = value;
                               }
                               return values;
                             })
      .def_readonly("done", &Answer::done)
      .def_property_readonly("task_name", text_of(&Answer::task_name));
}

NativeBase descriptor_base_of(const py::object& file, const std::string& format,
                              bool obeys_deadlines, double rest_speed, double rest_turn_rate) {
  const int fd = PyObject_AsFileDescriptor(file.ptr());
  if (fd < 0) throw py::error_already_set();
  return descriptor_base(fd, format, {obeys_deadlines, rest_speed, rest_turn_rate});
}

void bind_bases(py::module_& module) {
  constexpr DescriptorOptions kUsual;
  const py::class_<NativeBase> base(module, "Base");
  py::class_<BaseTest>(module, "BaseTest")
      .def(py::init<const std::filesystem::path&, const NativeBase&>(), "config"_a, "base"_a)
      .def("add_odometry", &BaseTest::add_odometry, "measured"_a, "linear_m_s"_a, "angular_rad_s"_a)
      .def("run", &BaseTest::run, "trials"_a = 10, py::call_guard<py::gil_scoped_release>());
  module.def("keeper_base", keeper_base);
  module.def("descriptor_base", descriptor_base_of, "fd"_a, "format"_a = kDescriptorFormat,
             py::kw_only(), "obeys_deadlines"_a = kUsual.obeys_deadlines,
             "rest_speed"_a = kUsual.rest_speed, "rest_turn_rate"_a = kUsual.rest_turn_rate);
}

template <typename Returned, typename... Arguments>
auto forward(Returned (Robot::*method)(Arguments...)) {
  return [method](RunningRobot& self, Arguments... arguments) {
    return (self.robot().*method)(std::move(arguments)...);
  };
}

template <typename Returned, typename... Arguments>
auto forward(Returned (Robot::*method)(Arguments...) const) {
  return [method](RunningRobot& self, Arguments... arguments) {
    return (self.robot().*method)(arguments...);
  };
}

std::shared_ptr<RunningRobot> start(const std::filesystem::path& config, const NativeBase& base,
                                    std::optional<py::function> notice) {
  if (!notice) return RunningRobot::start(config, base, {});
  return RunningRobot::start(
      config, base, [callback = Callback(*std::move(notice))](const std::string& sentence) {
        callback.run([&](const py::function& call) { Callback::call(call, text(sentence)); });
      });
}

void bind_robot(py::module_& module) {
  py::class_<RunningRobot, std::shared_ptr<RunningRobot>> robot(module, "Robot");
  for (const auto& [name, give] :
       {std::pair("set_task", &Robot::set_task), std::pair("queue_task", &Robot::queue_task),
        std::pair("insert_task", &Robot::insert_task)}) {
    robot.def(
        name,
        [give = give](RunningRobot& self, std::string instruction, const py::buffer& goal_image,
                      double priority, std::string own_id) {
          Task task{std::move(instruction), bytes_of(goal_image), priority, std::move(own_id)};
          return (self.robot().*give)(std::move(task));
        },
        "instruction"_a, "goal_image"_a = py::bytes(), "priority"_a = 0.0, "name"_a = "");
  }
  robot.def(py::init(&start), "config"_a, "base"_a, "notice"_a = py::none())
      .def("close", &RunningRobot::close)
      .def("__enter__", [](const py::object& self) { return self; })
      .def("__exit__", [](RunningRobot& self, const py::args&) { self.close(); })
      .def("add_frame", &RunningRobot::add_frame, "captured"_a, "jpeg"_a, "state"_a = py::tuple(),
           py::kw_only(), "format"_a = py::none())
      .def("add_view", &RunningRobot::add_view, "camera"_a, "captured"_a, "jpeg"_a, py::kw_only(),
           "format"_a = py::none())
      .def("mark", forward(&Robot::mark), "note"_a = "")
      .def("ask_for_help", forward(&Robot::ask_for_help), "why"_a)
      .def("odometry", &RunningRobot::odometry)
      .def("add_odometry", &RunningRobot::add_odometry, "measured"_a, "linear_m_s"_a,
           "angular_rad_s"_a)
      .def(
          "on_answer",
          [](RunningRobot& self, std::optional<py::function> listener) {
            self.robot().on_answer(self.listener<Answer>(std::move(listener)));
          },
          "listener"_a)
      .def(
          "on_task_end",
          [](RunningRobot& self, std::optional<py::function> listener) {
            self.robot().on_task_end(self.listener<TaskStatus>(std::move(listener)));
          },
          "listener"_a)
      .def("set_instruction", forward(&Robot::set_instruction), "text"_a)
      .def("cancel_task", forward(&Robot::cancel_task), "task"_a)
      .def("finish_task", forward(&Robot::finish_task), "task"_a)
      .def("set_priority", forward(&Robot::set_priority), "task"_a, "priority"_a)
      .def("find_task", forward(&Robot::find_task), "name"_a)
      .def("task_status", forward(&Robot::task_status), "task"_a)
      .def("tasks", forward(&Robot::tasks))
      .def("boot", forward(&Robot::boot))
      .def("set_radio", forward(&Robot::set_radio), "cell"_a, "mbit_s"_a = 0)
      .def("set_battery", forward(&Robot::set_battery), "percent"_a, "charging"_a = false)
      .def("set_model", forward(&Robot::set_model), "version"_a, "fallback"_a = "")
      .def("set_local_stop", forward(&Robot::set_local_stop), "stop"_a)
      .def("set_hold", forward(&Robot::set_hold), "hold"_a)
      .def("restraints",
           [](RunningRobot& self) {
             py::list all;
             for (const std::string& words : self.robot().restraints()) all.append(text(words));
             return all;
           })
      .def("set_speed_limit", forward(&Robot::set_speed_limit), "m_s"_a)
      .def("clear_fault", forward(&Robot::clear_fault))
      .def("state", forward(&Robot::state))
      .def("halt", forward(&Robot::halt))
      .def("halts", forward(&Robot::halts))
      .def("reload_key", &RunningRobot::reload_key);
}

}  // namespace

// NOLINTNEXTLINE(misc-use-anonymous-namespace, misc-const-correctness)
PYBIND11_MODULE(leash, module) {
  module.doc() = "Puts a robot on Leash. See docs/robots.md.";
  module.def("now", &RobotClock::now);
  bind_values(module);
  bind_bases(module);
  bind_robot(module);
  bind_operator(module);
  bind_desk(module);
  // Only a model's process has to have the packages that these need.
  module.def("__getattr__", [](const std::string& name) -> py::object {
    if (name == "deadline_base") {
      throw py::attribute_error(
          "deadline_base is gone: use descriptor_base or a keeper. See docs/bases.md");
    }
    if (name != "serve" && name != "ServedModel" && name != "noise") {
      throw py::attribute_error("module 'leash' has no attribute '" + name + "'");
    }
    return py::module_::import("leash.serving").attr(name.c_str());
  });
  // Its exit handler closes the robots too, so it must run after those that the program registers.
  py::module_::import("multiprocessing.util");
  py::module_::import("atexit").attr("register")(py::cpp_function(&RunningRobot::close_all));
  py::module_::import("os").attr("register_at_fork")(
      "after_in_child"_a = py::cpp_function(&RunningRobot::forget_all));
}

}  // namespace leash::python
