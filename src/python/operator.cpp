#include "python/operator.h"

#include <pybind11/stl.h>
#include <pybind11/stl/filesystem.h>

#include "control_room/operator.h"

namespace leash::python {
namespace {

namespace py = pybind11;
using namespace py::literals;
using control_room::Manner;
using control_room::Operator;
using control_room::Reply;
using control_room::Robots;

// The JSON that the command would print, as Python's values.
py::object carry_out(Operator caller,
                     const std::function<Result<Reply>(const Operator&)>& command) {
  std::optional<py::error_already_set> interruption;
  caller.is_interrupted = [&] {
    const py::gil_scoped_acquire python;
    if (!interruption && PyErr_CheckSignals() != 0) interruption.emplace();
    return interruption.has_value();
  };
  // Only the main thread gets signals.
  const py::object threading = py::module_::import("threading");
  if (!threading.attr("current_thread")().is(threading.attr("main_thread")()))
    caller.is_interrupted = Operator().is_interrupted;
  const Result<Reply> reply = [&] {
    const py::gil_scoped_release others_may_run;
    return command(caller);
  }();
  py::object result = py::module_::import("json").attr("loads")(reply ? reply->json : "null");
  if (interruption) {
    interruption->value().attr("result") = result;
    interruption->restore();
    throw py::error_already_set();
  }
  if (!reply) throw py::value_error(reply.error().message);
  if (reply->outcome == Reply::Outcome::kWell) return result;
  std::string words;
  for (const std::string& problem : reply->problems) words += (words.empty() ? "" : "; ") + problem;
  const py::object type = py::module_::import("leash").attr("OrderError");
  const py::object error = type(py::bytes(words).attr("decode")("utf-8", "replace"));
  error.attr("result") = result;
  PyErr_SetObject(type.ptr(), error.ptr());
  throw py::error_already_set();
}

// `act` takes the Operator, the Robots, the Manner, and then the verb's own arguments.
template <typename... Own>
void bind_verb(py::class_<Operator>& type, const char* name, auto act, const auto&... own_names) {
  type.def(
      name,
      [act](const Operator& self, Own... own, const std::string& why, bool all,
            const decltype(Robots::site)& site, const decltype(Robots::names)& names,
            std::optional<double> percent, const decltype(Robots::area)& area, bool wait,
            double timeout) {
        return carry_out(self, [&](const Operator& caller) {
          return act(caller, Robots{all, site, names, percent, area},
                     Manner{.why = why, .wait = wait, .timeout_s = timeout}, own...);
        });
      },
      own_names..., py::kw_only(), "why"_a, "all"_a = false, "site"_a = py::none(),
      "robots"_a = py::none(), "percent"_a = py::none(), "area"_a = py::none(), "wait"_a = false,
      "timeout"_a = Manner().timeout_s);
}

}  // namespace

void bind_operator(py::module_& module) {
  module.attr("OrderError") = py::reinterpret_steal<py::object>(
      PyErr_NewException("leash.OrderError", PyExc_RuntimeError, nullptr));
  module.attr("OrderError").attr("result") = py::none();
  py::class_<Operator> type(module, "Operator");
  type.def(py::init([](const std::filesystem::path& key, std::vector<std::string> relays) {
             return Operator{std::filesystem::current_path() / key, std::move(relays)};
           }),
           "key"_a, "relays"_a = py::tuple());
  bind_verb(type, "hold", std::mem_fn(&Operator::hold));
  bind_verb(type, "clear", std::mem_fn(&Operator::clear));
  bind_verb<double>(
      type, "limit",
      [](const Operator& self, const Robots& robots, const Manner& manner, double m_s) {
        return self.limit(m_s, robots, manner);
      },
      "m_s"_a);
  bind_verb<double>(
      type, "record",
      [](const Operator& self, const Robots& robots, const Manner& manner, double mb) {
        return self.record(mb, robots, manner);
      },
      "mb"_a);
  bind_verb<const std::string&, const std::string&, bool>(
      type, "model",
      [](const Operator& self, const Robots& robots, Manner manner, const std::string& version,
         const std::string& fallback, bool force) {
        manner.force = force;
        return self.model(version, fallback, robots, manner);
      },
      "version"_a, "fallback"_a = "", "force"_a = false);
  type.def(
      "lift",
      [](const Operator& self, const std::string& id, const std::string& why, bool force,
         double timeout) {
        return carry_out(self, [&](const Operator& caller) {
          return caller.lift(id, {.why = why, .force = force, .timeout_s = timeout});
        });
      },
      "id"_a, py::kw_only(), "why"_a = "", "force"_a = false, "timeout"_a = Manner().timeout_s);
  type.def(
      "repeat",
      [](const Operator& self, const std::string& id, bool wait, double timeout) {
        return carry_out(self, [&](const Operator& caller) {
          return caller.repeat(id, {.wait = wait, .timeout_s = timeout});
        });
      },
      "id"_a, py::kw_only(), "wait"_a = false, "timeout"_a = Manner().timeout_s);
  type.def(
      "list",
      [](const Operator& self, bool history, double timeout) {
        return carry_out(self, [&](const Operator& caller) {
          return caller.list(history, {.timeout_s = timeout});
        });
      },
      py::kw_only(), "history"_a = false, "timeout"_a = Manner().timeout_s);
}

}  // namespace leash::python
