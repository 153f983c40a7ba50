// The fake model behind HTTP. Requests wait for a slot in order, and one whose client has gone is
// dropped, or cancelled if the model can be. A model with a dynamic batcher has a slot for each
// request that it may hold.
#include <boost/asio/steady_timer.hpp>
#include <list>

#include "answer.h"
#include "http.h"
#include "ideal_tcp.h"
#include "lab/world/recorded_model.h"
#include "peer.h"

namespace leash::peers {
namespace {

class HttpServer final : private server::ModelListener {
 public:
  HttpServer(const Peer& peer, lab::Station& station, server::Model& model)
      : peer_(peer),
        station_(station),
        model_(model),
        free_slots_(station.scenario.server_group(station.node).slots),
        line_(station),
        acceptor_(station.loop.context(), tcp::v4()) {
    if (!peer.pem.empty()) {
      tls_.emplace(asio::ssl::context::tls_server).use_certificate_chain_file(peer.pem);
      tls_->use_private_key_file(peer.pem, asio::ssl::context::pem);
    }
    model.open(station.clock.now(), *this);
    acceptor_.set_option(kSharePort);
    acceptor_.bind(loopback(peer.ports.at(station.node)));
    acceptor_.listen();
    accept();
  }

 private:
  using Client = std::shared_ptr<Connection>;
  struct Job {
    server::CallId id;
    Client client;
    asio::steady_timer give_up;
    wire::Request request;
    bool running = false;
    bool late = false;
  };

  void accept() {
    acceptor_.async_accept([this](error_code error, tcp::socket socket) {
      accept();
      if (error || socket.set_option(tcp::no_delay(true), error)) return;
      const auto client = std::make_shared<Connection>(station_.loop.context());
      client->stream.tcp = std::move(socket);
      if (!tls_) return read(client);
      client->stream.tls.emplace(client->stream.tcp, *tls_)
          .async_handshake(asio::ssl::stream_base::server, then_read(client));
    });
  }

  struct ThenRead {
    HttpServer* server;
    Client client;
    void operator()(error_code error, std::size_t /*bytes*/ = 0) const {
      if (!error) server->read(client);
    }
  };
  ThenRead then_read(const Client& client) { return {this, client}; }

  void read(const Client& client) {
    client->request = {};
    http::async_read(client->stream, client->buffer, client->request,
                     [this, client](error_code error, std::size_t) {
                       if (error) return;
                       line_.carry(client->request.body().size(), [=, this] { enqueue(client); });
                     });
  }

  void enqueue(const Client& client) {
    Job& job = jobs_.emplace_back(
        Job{server::CallId{++calls_}, client, asio::steady_timer(station_.loop.context())});
    job.request.ParseFromString(client->request.body());
    // Once the job is over, both waits are cancelled and find nothing to abandon.
    const auto end = [this, id = job.id](auto...) { abandon(id); };
    // No client sends before it has its reply, so this can end only when the client has gone.
    client->stream.tcp.async_receive(asio::buffer(&peeked_, 1), tcp::socket::message_peek, end);
    if (peer_.give_up_ms > 0) {
      job.give_up.expires_after(std::chrono::milliseconds(peer_.give_up_ms));
      job.give_up.async_wait(end);
    }
    start_waiting_jobs();
  }

  void start_waiting_jobs() {
    for (Job& job : jobs_) {
      if (job.running || free_slots_ == 0) continue;
      job.running = true;
      --free_slots_;
      wire::Observation observation;
      observation.ParseFromString(job.request.observation());
      const wire::FrameId& frame = job.request.frame();
      const server::ModelRow row{job.request.robot(), BootId{frame.boot()},
                                 FrameNumber{frame.number()}, observation};
      model_.start(station_.clock.now(), {job.id, {&row, 1}});
    }
  }

  void abandon(server::CallId id) {
    const auto job = std::ranges::find(jobs_, id, &Job::id);
    if (job == jobs_.end()) return;
    job->late = true;
    job->running ? model_.cancel(station_.clock.now(), id) : reply(job, fail("never started"));
  }

  void on_model_ready(Instant, const std::string&) override {}
  void on_model_lost(Instant) override {}
  void on_model_done(Instant, server::CallId id, server::ModelOutputs outputs) override {
    reply(std::ranges::find(jobs_, id, &Job::id), std::move(outputs.front()));
    ++free_slots_;
    start_waiting_jobs();
  }

  void reply(std::list<Job>::iterator job, server::RowOutput output) {
    const std::string answer = answer_to(job->request, station_.name(), std::move(output));
    const Client client = job->client;
    const bool confess = job->late && peer_.shun_ms > 0;
    jobs_.erase(job);
    error_code ignored;
    client->stream.tcp.cancel(ignored);
    client->response = {confess ? http::status::gateway_timeout : http::status::ok, 11, answer};
    client->response.prepare_payload();
    line_.carry(
        0, [=, this] { http::async_write(client->stream, client->response, then_read(client)); });
  }

  const Peer& peer_;
  lab::Station& station_;
  server::Model& model_;
  int free_slots_;
  IdealTcp line_;
  tcp::acceptor acceptor_;
  std::optional<asio::ssl::context> tls_;
  std::list<Job> jobs_;
  std::uint64_t calls_ = 0;
  char peeked_ = 0;
};

}  // namespace

Result<> run_server(const Peer& peer, lab::Station& station) {
  auto records = lab::open_records(station);
  if (!records) return tl::unexpected(records.error());
  return lab::open_model(station).and_then([&](const auto& model) {
    lab::RecordedModel recorded(station.scenario, station.node, *model, *records);
    HttpServer server(peer, station, recorded);
    station.run([&] { station.loop.stop(); });
    return records->flush();
  });
}

}  // namespace leash::peers
