// The habits of real model servers, and of what stands in front of them.
#include "lab/serving/connection.h"

#include <atomic>
#include <barrier>
#include <boost/beast/core/buffers_to_string.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>
#include <boost/beast/websocket/stream.hpp>
#include <thread>

#include "models/adapter.h"
#include "models/client.h"
#include "models/formats/kserve_format.h"
#include "models/formats/openpi_format.h"

namespace leash::models {
namespace {

using namespace std::string_literals;
using testing::AllOf;
using testing::HasSubstr;
using testing::StartsWith;
using testing::UnorderedElementsAre;
namespace beast = boost::beast;
namespace http = beast::http;

Tensors plan_for(const Tensors& inputs) { return {actions({1, 2}, {states_in(inputs)[0], 0})}; }

Tensors with_id(const Tensors& inputs) {
  Tensors reply = plan_for(inputs);
  if (const auto id = find_tensor(inputs, "request_id")) reply.push_back(**id);
  return reply;
}

// The frames marked 1 and 2 each get the reply that was made for the other.
template <typename Reply>
class Crossing {
 public:
  Reply pass(const Tensors& inputs, Reply reply) {
    const auto mark = static_cast<int>(states_in(inputs)[0]);
    if (mark != 1 && mark != 2) return reply;
    replies_.at(mark - 1) = std::move(reply);
    both_.arrive_and_wait();
    return replies_.at(2 - mark);
  }

 private:
  std::array<Reply, 2> replies_;
  std::barrier<> both_{2};
};

class Triton : public testing::Test, protected AdapterRig {
 protected:
  Triton() : AdapterRig(Protocol::kKserve) {
    serve([this](lab::Connection& client) {
      if (stopping_) return;
      ++connections_;
      talk(client);
      --connections_;
    });
  }
  ~Triton() override { listener_.reset(); }

  std::atomic<bool> stopping_ = false;
  std::atomic<bool> loaded_ = true;
  std::atomic<bool> is_old_ = false;   // Before 2.42, every error had status 400.
  std::atomic<bool> limited_ = false;  // By a gateway, on every path.
  std::atomic<int> connections_ = 0;
  std::atomic<Duration> timeout_;
  std::atomic<bool> saw_parameter_ = false;

 private:
  // A frame whose mark is an HTTP status is answered with that.
  http::response<http::string_body> respond(const http::request<http::string_body>& request) {
    if (limited_) return {http::status::too_many_requests, 11};
    if (!loaded_) return {http::status::service_unavailable, 11};
    if (request.method() == http::verb::get) {
      return {http::status::ok, 11, R"({"inputs": [
          {"name": "observation/image", "datatype": "UINT8", "shape": [224, 224, 3]},
          {"name": "observation/state", "datatype": "FP32", "shape": [5]},
          {"name": "prompt", "datatype": "BYTES", "shape": [1]},
          {"name": "seed", "datatype": "INT64", "shape": [1]}]})"};
    }
    if (is_old_)
      return {http::status::bad_request, 11, R"({"error":"Exceeds maximum queue size"})"};
    const kserve::Message call = kserve::unpack(kserve::Direction::kRequest, request.body(),
                                                std::string(request[kserve::kJsonBytesHeader]))
                                     .value();
    timeout_ = call.timeout;
    saw_parameter_ = request.body().find(R"("timeout":)") != std::string::npos;
    if (const auto mark = static_cast<unsigned>(states_in(call.tensors)[0]); mark >= 400) {
      echo_.hold(mark == 504);
      return {http::int_to_status(mark), 11};
    }
    const lab::Served plan = echo_.service("").infer(call.tensors, {});
    if (!plan) return {http::status::internal_server_error, 11};
    const kserve::Body body = crossing_.pass(
        call.tensors, kserve::pack(kserve::Direction::kReply, {call.id, "nav", "a", *plan}));
    http::response<http::string_body> response(http::status::ok, 11, body.bytes);
    response.set(kserve::kJsonBytesHeader, std::to_string(body.json_bytes));
    return response;
  }

  void talk(lab::Connection& client) try {
    for (beast::flat_buffer buffer;;) {
      http::request<http::string_body> request;
      http::read(client.socket, buffer, request);
      http::response<http::string_body> response = respond(request);
      response.prepare_payload();
      http::write(client.socket, response);
    }
  } catch (const boost::system::system_error&) {
    // The client has gone.
  }

  Crossing<kserve::Body> crossing_;
};

TEST_F(Triton, RepliesThatAProxySwappedDriveNobody) {
  open(2);
  ASSERT_EQ(next(), "ready a");
  start(1);
  start(2);
  EXPECT_THAT((std::vector{next(), next()}), testing::Each(HasSubstr("not its request's")));
  start(3);
  EXPECT_EQ(next(), "3 got 3 from reported a");
}

TEST_F(Triton, ABusyAnswerCostsOneCallAndNoSlot) {
  open(1);
  ASSERT_EQ(next(), "ready a");
  for (const int status : {503, 429}) {
    start(status);
    EXPECT_THAT(next(),
                StartsWith(fmt::format("{0} failed: the model answered with status {0}", status)));
    start(3);
    EXPECT_EQ(next(), "3 got 3 from reported a");
  }
  loaded_ = false;
  start(4);
  EXPECT_EQ(next(), "lost");
}

TEST_F(Triton, AFullQueueOfAnOldOneBlamesNoFrame) {
  const auto client = make_client(config_, {});
  const Tensors inputs{float_tensor("observation/state", {1}, std::array{400.F})};
  EXPECT_EQ(client->infer(inputs, 60s, {}).value().failure, server::Failure::kRejected);
  is_old_ = true;
  EXPECT_EQ(client->infer(inputs, 60s, {}).value().failure, server::Failure::kBusy);
}

TEST_F(Triton, AnInputThatItDeclaresIsNeededOnlyIfTheCallFailsWithoutIt) {
  EXPECT_THAT(check(config_).value(), AllOf(HasSubstr("optional"), HasSubstr(R"(takes "seed")")));
  is_old_ = true;
  EXPECT_THAT(error_of(check(config_)), HasSubstr(R"(takes "seed")"));
}

TEST_F(Triton, ARateLimitIsNoLostModel) {
  open(1);
  ASSERT_EQ(next(), "ready a");
  limited_ = true;
  start(3);
  EXPECT_THAT(next(), StartsWith("3 failed: the model answered with status 429"));
  EXPECT_EQ(next(1200ms), "nothing");
  limited_ = false;
  start(3);
  EXPECT_EQ(next(), "3 got 3 from reported a");
}

TEST_F(Triton, ASlotThatAProxyGaveUpOnStaysTakenWhileTheOthersServe) {
  open(2);
  ASSERT_EQ(next(), "ready a");
  start(504);
  echo_.await_call();
  EXPECT_EQ(next(200ms), "nothing") << "the model may still be at work";
  start(3);
  echo_.hold(false);
  EXPECT_THAT((std::vector{next(), next()}),
              UnorderedElementsAre(StartsWith("504 failed"), "3 got 3 from reported a"));
}

TEST_F(Triton, IsToldTheBudgetOfACallButNoneForTheWarmUp) {
  open();
  ASSERT_EQ(next(), "ready a");
  EXPECT_FALSE(saw_parameter_);
  start(3, observation_marked(3), 1000s);
  EXPECT_EQ(next(), "3 got 3 from reported a");
  EXPECT_TRUE(saw_parameter_);
  EXPECT_THAT(timeout_.load(), AllOf(testing::Gt(900s), testing::Le(1000s)));
}

TEST_F(Triton, IsLetGoWhenItShutsDownThoughItStillAnswers) {
  open(2);
  ASSERT_EQ(next(), "ready a");
  stopping_ = true;
  std::string event;
  for (int calls = 0; calls < 3000 && event != "lost"; ++calls) {
    start(3);
    event = next();
    std::this_thread::sleep_for(10ms);
  }
  ASSERT_EQ(event, "lost");
  while (connections_ > 0) std::this_thread::sleep_for(1ms);
}

// As MLServer and TorchServe, which lack the binary extension.
void talk_only_json(lab::Connection& client) try {
  for (beast::flat_buffer buffer;;) {
    http::request<http::string_body> request;
    http::read(client.socket, buffer, request);
    http::response<http::string_body> response(http::status::ok, 11, "{}");
    const auto call = kserve::unpack(kserve::Direction::kRequest, request.body(), "");
    if (call && request[http::field::content_type] == "application/json") {
      EXPECT_EQ(call->tensors.front().numbers.size(), 224 * 224 * 3);
      EXPECT_THAT(find_tensor(call->tensors, "prompt").value()->strings, testing::SizeIs(1));
      response.body() =
          fmt::format(R"({{"id": "{}", "model_version": "a", "outputs": [{{"name": "actions", )"
                      R"("datatype": "FP32", "shape": [1, 2], "data": [{}, 0]}}]}})",
                      call->id, states_in(call->tensors)[0]);
    } else if (request.method() == http::verb::post) {
      response.result(http::status::unprocessable_entity);
    }
    response.prepare_payload();
    http::write(client.socket, response);
  }
} catch (const boost::system::system_error&) {
  // The client has gone.
}

TEST_F(Triton, AServerThatTakesOnlyJsonIsNamedByTheCheckAndThenServes) {
  serve(talk_only_json);
  EXPECT_THAT(error_of(check(config_)), HasSubstr(R"(set model.tensors = "json")"));
  config_.tensors = Encoding::kJson;
  // Under a sanitizer, a picture in JSON takes longer than a model may.
  EXPECT_EQ(error_of(check(config_, {}, 60s)), "no error");
  open();
  ASSERT_EQ(next(), "ready a");
  wire::Observation frame = observation_marked(0.1F);
  frame.set_instruction("say \"gr\u00fc\u00df\"\n");
  start(3, frame);
  EXPECT_EQ(next(), "3 got 0.1 from reported a");
}

class Openpi : public testing::Test, protected AdapterRig {
 protected:
  Openpi() : AdapterRig(Protocol::kOpenpi) {}
};

// As vLLM-Omni does.
void talk_of_sessions(bool needs_id, lab::Connection& client) try {
  beast::websocket::stream<boost::asio::ip::tcp::socket&, false> stream(client.socket);
  stream.accept();
  stream.binary(true);
  stream.write(boost::asio::buffer("\x81\xb0needs_session_id"s + (needs_id ? '\xc3' : '\xc2')));
  for (beast::flat_buffer request;; request.clear()) {
    stream.read(request);
    stream.write(boost::asio::buffer(openpi::pack({actions({1, 2}, {1, 0})})));
  }
} catch (const boost::system::system_error&) {
  // The client has gone.
}

TEST_F(Openpi, AModelThatKeepsAHistoryIsRefused) {
  for (const bool needs : {true, false}) {
    serve(std::bind_front(talk_of_sessions, needs));
    config_.version = "a";
    open();
    EXPECT_EQ(next(needs ? 300ms : 60s), needs ? "nothing" : "ready a");
    if (needs) {
      EXPECT_THAT(error_of(check(config_)), HasSubstr("keeps a history"));
    }
    model_.reset();
  }
}

TEST_F(Openpi, SwappedRepliesDriveNobodyIfTheModelEchoesTheIdOrTheState) {
  for (const std::string echoed : {"request_id", "observation/state"}) {
    serve_with([echoed, crossing = std::make_shared<Crossing<Tensors>>()](const Tensors& inputs) {
      Tensors reply = plan_for(inputs);
      reply.push_back(*find_tensor(inputs, echoed).value());
      return crossing->pass(inputs, reply);
    });
    open(2);
    ASSERT_EQ(next(), "ready a");
    start(1);
    start(2);
    EXPECT_THAT((std::vector{next(), next()}), testing::Each(HasSubstr("another's answer")));
    start(3);
    EXPECT_EQ(next(), "3 got 3 from reported a");
    model_.reset();
  }
}

TEST_F(Openpi, AModelThatTakesNoIdServesWithoutOne) {
  serve_with([](const Tensors& inputs) -> Result<Tensors> {
    if (inputs.size() > 3) return fail("unexpected keyword argument");
    return plan_for(inputs);
  });
  open();
  ASSERT_EQ(next(), "ready a");
  start(3);
  EXPECT_EQ(next(), "3 got 3 from reported a");
  config_.cannot_name = {};
  EXPECT_THAT(error_of(check(config_)),
              AllOf(HasSubstr("unexpected keyword"), HasSubstr("model.cannot_name")));
  config_.echo.required = true;
  EXPECT_THAT(error_of(check(config_)), HasSubstr("unexpected keyword"));
}

TEST_F(Openpi, AModelWithNoEchoServesThoughItAllowsNoConnectionAhead) {
  // It takes each connection only once the last has ended.
  serve([open = std::make_shared<std::atomic<int>>(),
         speak =
             lab::session_for(Protocol::kOpenpi, echo_.service("a"))](lab::Connection& connection) {
    if (++*open == 1) speak(connection);
    --*open;
  });
  open();
  // A goodbye may still be on its way as the next connection comes, which costs a retry.
  for (int answers = 0, mark = 1; answers < 3; ++mark) {
    ASSERT_LT(mark, 50);
    start(mark);
    std::string event = next();
    while (!event.starts_with(std::to_string(mark))) {
      ASSERT_NE(event, "nothing");
      event = next();
    }
    if (event.find("failed") == std::string::npos) {
      EXPECT_EQ(event, fmt::format("{0} got {0} from reported a", mark));
      ++answers;
    } else {
      next(300ms);
    }
  }
}

TEST_F(Openpi, ServesOverTheConnectionsThatTheModelAllows) {
  serve([open = std::make_shared<std::atomic<int>>(),
         speak = lab::session_for(Protocol::kOpenpi, {"a", [](const Tensors& inputs, auto&&) {
                                                        return lab::Served(with_id(inputs));
                                                      }})](lab::Connection& connection) {
    if (++*open <= 2) speak(connection);
    --*open;
  });
  open(6);
  ASSERT_EQ(next(), "ready a");
  start(1);
  EXPECT_EQ(next(), "1 got 1 from reported a");
}

// A bare array for a reply, and maps for errors: vLLM-Omni's for a mark of -1, and SGLang's, which
// then closes, for -2. It closes as if idle after a mark of 5, and in place of answering the
// first 6.
void talk_as_vllm(lab::Connection& client, std::atomic<bool>& crossed) try {
  beast::websocket::stream<boost::asio::ip::tcp::socket&, false> stream(client.socket);
  stream.accept();
  stream.binary(true);
  const auto send = [&](const std::string& bytes) { stream.write(boost::asio::buffer(bytes)); };
  send("\x81\xa5input\x81\xa4size\x92\x01\x02");
  for (beast::flat_buffer request; stream.read(request) > 0; request.clear()) {
    const Tensors inputs = openpi::unpack(beast::buffers_to_string(request.data())).value();
    const float mark = states_in(inputs)[0];
    if (mark == -1) {
      send(
          "\x82\xa4type\xa5"
          "error\xa7message\xa4oops");
    } else if (mark == -2) {
      send(
          "\x81\xa5"
          "error\xa4oops");
      return stream.close(beast::websocket::close_code::internal_error);
    } else if (mark == 6 && !crossed.exchange(true)) {
      return stream.close(beast::websocket::close_code::normal);
    } else {
      send(openpi::pack(plan_for(inputs))
               .substr("\x81\xa7"
                       "actions"s.size()));
      if (mark == 5) return stream.close(beast::websocket::close_code::normal);
    }
  }
} catch (const boost::system::system_error&) {
  // The client has gone.
}

TEST_F(Openpi, VllmOmniAndSglangServeThroughErrorsAndIdleCloses) {
  config_.version = "pi0";
  serve([crossed = std::make_shared<std::atomic<bool>>()](lab::Connection& client) {
    talk_as_vllm(client, *crossed);
  });
  open();
  ASSERT_EQ(next(), "ready pi0");
  for (const int mark : {3, -1, 3, -2, 5, 3, 6, 5}) {
    start(mark);
    if (mark < 0) {
      EXPECT_THAT(next(), AllOf(HasSubstr("the model failed"), HasSubstr("oops")));
    } else {
      EXPECT_EQ(next(), fmt::format("{0} got {0} from configured pi0", mark));
    }
  }
  EXPECT_EQ(next(1300ms), "nothing");
}

// Sends each message that `reply` gives for a request. None: it closes as after an exception.
lab::Session talk_with(const std::function<std::vector<std::string>(const Tensors&)>& reply) {
  return [reply](lab::Connection& client) {
    try {
      beast::websocket::stream<boost::asio::ip::tcp::socket&, false> stream(client.socket);
      stream.accept();
      stream.binary(true);
      stream.write(boost::asio::buffer("\x80", 1));
      std::vector<std::string> unsent;
      for (beast::flat_buffer request; stream.read(request) > 0; request.clear()) {
        const auto next = reply(openpi::unpack(beast::buffers_to_string(request.data())).value());
        if (next.empty()) return stream.close(beast::websocket::close_code::internal_error);
        // A second message leaves only with the next request, so no look ahead can find it.
        unsent.insert(unsent.end(), next.begin(), next.end());
        stream.write(boost::asio::buffer(unsent.front()));
        unsent.erase(unsent.begin());
      }
    } catch (const boost::system::system_error&) {
      // The client has gone.
    }
  };
}

TEST_F(Openpi, NoMessageTooManyMeetsALaterRequestThoughTheModelEchoesNothing) {
  config_.version = "a";
  serve(talk_with([](const Tensors& inputs) {
    const std::string plan = openpi::pack(plan_for(inputs));
    const std::string stray = openpi::pack({{"status", Type::kText, {1}, {}, {"busy"}}});
    return states_in(inputs)[0] == 3 ? std::vector{stray, plan} : std::vector{plan, plan};
  }));
  open();
  ASSERT_EQ(next(), "ready a");
  for (int mark = 1; mark <= 5; ++mark) {
    start(mark);
    EXPECT_THAT(next(), StartsWith(mark == 3 ? "3 failed" : fmt::format("{0} got {0} ", mark)));
  }
}

TEST_F(Openpi, EachAnswerHasItsConnectionsVersionBehindABalancer) {
  serve([turns = std::make_shared<std::atomic<int>>()](lab::Connection& client) {
    const int turn = ++*turns % 2;
    const auto infer = [turn](auto&&...) {
      return lab::Served(Tensors{actions({1, 2}, {static_cast<float>(turn), 0})});
    };
    lab::session_for(Protocol::kOpenpi, {turn == 1 ? "a" : "b", infer, {}, true})(client);
  });
  open();
  ASSERT_EQ(next(), "ready a");
  for (const char* answer : {"1 got 0 from reported b", "1 got 1 from reported a"}) {
    start(1);
    EXPECT_EQ(next(), answer);
  }
}

TEST_F(Openpi, TheWidthsOfReplicasAddUpAndEachCallGoesWhereThereIsRoom) {
  // The first three connections reach one replica, and the fourth another.
  serve([turns = std::make_shared<std::atomic<int>>()](lab::Connection& client) {
    const int replica = ++*turns / 4;
    static std::barrier both(2);
    const auto infer = [replica](const Tensors& inputs, auto&&) {
      if (states_in(inputs)[0] == 7) both.arrive_and_wait();
      Tensors reply = with_id(inputs);
      reply.front() = actions({1, 2}, {static_cast<float>(replica), 0});
      return lab::Served(reply);
    };
    lab::session_for(
        Protocol::kOpenpi,
        {.version = "a",
         .infer = infer,
         .metadata = {{"calls_at_once", Type::kText, {1}, {}, {"1"}},
                      {"replica_id", Type::kText, {1}, {}, {std::to_string(replica)}}}})(client);
  });
  open(4);
  ASSERT_EQ(next(), "ready a");
  EXPECT_EQ(model_->stated_width(), 2);
  start(7);
  start(7);
  EXPECT_THAT((std::vector{next(), next()}),
              UnorderedElementsAre("7 got 0 from reported a", "7 got 1 from reported a"));
}

TEST_F(Openpi, TheNextConnectionIsMadeWhileTheModelWorks) {
  const auto made = std::make_shared<std::atomic<int>>();
  serve([made, speak = lab::session_for(Protocol::kOpenpi, echo_.service("a"))](
            lab::Connection& connection) {
    ++*made;
    speak(connection);
  });
  open();
  ASSERT_EQ(next(), "ready a");
  const int before = *made;
  echo_.hold(true);
  start(1);
  while (*made == before) ASSERT_EQ(next(10ms), "nothing");
  echo_.hold(false);
  EXPECT_EQ(next(), "1 got 1 from reported a");
}

TEST_F(Openpi, AModelWithNoEchoServesThoughItsSecondConnectionIsQueued) {
  config_.version = "a";
  config_.timeout = 1h;
  serve([turn = std::make_shared<std::mutex>(),
         speak = lab::session_for(Protocol::kOpenpi, echo_.service(""))](lab::Connection& client) {
    const std::scoped_lock lock(*turn);
    speak(client);
  });
  open();
  ASSERT_EQ(next(), "ready a");
  for (int mark = 1; mark <= 3; ++mark) {
    start(mark);
    ASSERT_EQ(next(), fmt::format("{0} got {0} from configured a", mark));
  }
}

TEST_F(Openpi, NewWeightsAreNeverNamedByAnOldConnectionsMetadata) {
  for (const bool echoes : {true, false}) {
    const auto weights = std::make_shared<std::atomic<float>>(1);
    serve([weights, echoes](lab::Connection& client) {
      const auto infer = [&](const Tensors& inputs, auto&&) {
        Tensors reply = echoes ? with_id(inputs) : plan_for(inputs);
        reply.front() = actions({1, 2}, {*weights, 0});
        return lab::Served(reply);
      };
      lab::session_for(Protocol::kOpenpi,
                       {fmt::format("nav-{}", weights->load()), infer, {}, true})(client);
    });
    open();
    ASSERT_EQ(next(), "ready nav-1");
    for (const float loaded : {1.F, 2.F, 1.F, 2.F, 3.F}) {
      *weights = loaded;
      start(7);
      EXPECT_EQ(next(), fmt::format("7 got {0} from reported nav-{0}", loaded));
    }
    model_.reset();
  }
}

TEST_F(Openpi, NoSlowHandshakeHidesAReloadDuringACall) {
  const auto weights = std::make_shared<std::atomic<float>>(1);
  serve([weights](lab::Connection& client) {
    const auto infer = [&](const Tensors& inputs, auto&&) {
      if (states_in(inputs)[0] == 7) {
        std::this_thread::sleep_for(100ms);
        *weights = 2;
      }
      return lab::Served(Tensors{actions({1, 2}, {*weights, 0})});
    };
    std::this_thread::sleep_for(10ms);
    lab::session_for(Protocol::kOpenpi,
                     {fmt::format("nav-{}", weights->load()), infer, {}, true})(client);
  });
  open();
  ASSERT_EQ(next(), "ready nav-1");
  start(7);
  EXPECT_EQ(next(), "7 got 2 from reported nav-2");
  EXPECT_LE(replied_at_, loop_.clock().now() - 10ms) << "the handshake is not the model's time";
}

TEST_F(Openpi, AnExceptionWithNoWordCostsOnlyItsOwnCall) {
  config_.version = "a";
  serve(talk_with([](const Tensors& inputs) {
    if (states_in(inputs)[0] == 13) return std::vector<std::string>();
    return std::vector{openpi::pack(with_id(inputs))};
  }));
  open();
  ASSERT_EQ(next(), "ready a");
  start(13);
  EXPECT_THAT(next(), StartsWith("13 failed: the model failed"));
  start(2);
  EXPECT_EQ(next(), "2 got 2 from configured a");
}

TEST_F(Openpi, APassingErrorInTheWarmUpLeavesTheEchoOn) {
  const auto calls = std::make_shared<std::atomic<int>>();
  serve_with([calls](const Tensors& inputs) -> Result<Tensors> {
    if (++*calls == 1) return fail("the weights are still loading");
    Tensors reply = with_id(inputs);
    if (states_in(inputs)[0] == 1 && reply.size() > 1) reply.back().strings = {"another"};
    return reply;
  });
  open();
  ASSERT_EQ(next(), "ready a");
  start(1);
  EXPECT_THAT(next(), HasSubstr("another's answer"));
  start(2);
  EXPECT_EQ(next(), "2 got 2 from reported a");
}

TEST_F(Openpi, AVersionThatOnceEchoedMustGoOnDoingSo) {
  serve_with(with_id, "a");
  open();
  ASSERT_EQ(next(), "ready a");
  serve_with(plan_for, "a");
  EXPECT_EQ(next(), "lost");
  EXPECT_EQ(next(600ms), "nothing");
  serve_with(plan_for, "b");
  EXPECT_EQ(next(), "ready b");
}

TEST_F(Openpi, ARoundedStateIsNotTakenForAnEcho) {
  serve_with([](const Tensors& inputs) {
    std::vector state = states_in(inputs);
    for (float& value : state) value = std::round(value * 16) / 16;
    Tensors reply = with_id(inputs);
    reply.push_back(float_tensor("observation/state", {state.size()}, state));
    return reply;
  });
  open();
  ASSERT_EQ(next(), "ready a");
  start(1, observation_marked(12.3456F));
  EXPECT_EQ(next(), "1 got 12.3456 from reported a");
}

TEST_F(Openpi, AVersionIsReadWholeOrTheReplyFails) {
  config_.version = "configured";
  const auto array = [](const std::string& dtype, const std::string& data) {
    return "\x84\xab__ndarray__\xc3\xa5shape\x91\x01\xa5"
           "dtype\xa3" +
           dtype +
           "\xa4"
           "data\xc4" +
           static_cast<char>(data.size()) + data;
  };
  for (const auto& [version, logged] : std::vector<std::pair<std::string, std::string>>{
           {array("<U3", "n\0\0\0\xe4\0\0\0\0\0\0\0"s), "n\u00e4"},
           {array("|S4", "nav\0"s), "nav"},
           {array("<i8", "\x01\0\0\0\0\0\0\x40"s), "4611686018427387905"},
           {"\xcf\x40\0\0\0\0\0\0\x01"s, "4611686018427387905"},
           {"\x92\xa1x\xa1x", "x"},
           {"\xc0", "configured"},
           {"\x92\xa1x\xa1y", ""},
           {"\x81\xa1x\xa1y", ""},
           {array("<c8", "12345678"), ""}}) {
    serve(talk_with([reported = version](const Tensors& inputs) {
      return std::vector{"\x82\xadmodel_version" + reported +
                         openpi::pack(plan_for(inputs)).substr(1)};
    }));
    const Result<std::string> checked = check(config_);
    EXPECT_THAT(checked.value_or(error_of(checked)),
                HasSubstr(logged.empty() ? "is not one text or number"
                                         : fmt::format("version  \"{}\"", logged)));
  }
}

}  // namespace
}  // namespace leash::models
