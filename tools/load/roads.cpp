#include "load/roads.h"

#include <spdlog/spdlog.h>

#include <boost/asio/read.hpp>
#include <boost/asio/write.hpp>

#include "base/wire.h"

namespace duelcast::load {

using boost::asio::ip::tcp;
using boost::system::error_code;

// One connection, with messages both ways. Its handlers keep it alive, and none is called once it is closed.
class Roads::Line : public std::enable_shared_from_this<Line> {
 public:
  using Take = std::function<void(Line&, std::string_view message)>;
  using Failed = std::function<void(error_code)>;

  Line(tcp::socket socket, Take take, Failed failed)
      : socket_(std::move(socket)), take_(std::move(take)), failed_(std::move(failed)) {}

  void connect(const Endpoint& to) {
    socket_.async_connect(to, then([this] { start(); }));
  }
  void start() {
    error_code ignored;
    socket_.set_option(tcp::no_delay(true), ignored);
    read();
    write();
  }
  // What is sent in one turn is written together.
  void send(std::string_view message) {
    unsent_.append(wire::encode(static_cast<uint32_t>(message.size()))).append(message);
    if (!std::exchange(busy_, true)) post(socket_.get_executor(), then([this] { write(); }));
  }
  // It drops what the kernel has yet to send.
  void close() {
    error_code ignored;
    socket_.set_option(tcp::socket::linger(true, 0), ignored);
    socket_.close(ignored);
    closed_ = true;
  }

 private:
  struct Handler {
    void operator()(error_code error = {}, size_t /*size*/ = 0) const {
      if (line->closed_) return;
      if (!error) return next();
      line->close();
      if (line->failed_) line->failed_(error);
    }

    std::shared_ptr<Line> line;
    std::function<void()> next;
  };

  Handler then(std::function<void()> next) { return {shared_from_this(), std::move(next)}; }

  void read() {
    wire::Reader reader{std::string_view(unread_)};
    while (reader.rest().size() >= sizeof(uint32_t) &&
           reader.rest().size() >= sizeof(uint32_t) + wire::decode<uint32_t>(reader.rest())) {
      take_(*this, reader.take(reader.get<uint32_t>()));
    }
    unread_.erase(0, unread_.size() - reader.rest().size());
    async_read(socket_, boost::asio::dynamic_buffer(unread_), boost::asio::transfer_at_least(1),
               then([this] { read(); }));
  }

  void write() {
    writing_ = std::exchange(unsent_, {});
    busy_ = !writing_.empty();
    if (busy_) async_write(socket_, boost::asio::buffer(writing_), then([this] { write(); }));
  }

  tcp::socket socket_;
  Take take_;
  Failed failed_;
  std::string unread_;
  std::string unsent_;
  std::string writing_;
  bool busy_ = true;
  bool closed_ = false;
};

Roads::Roads(boost::asio::io_context& io, std::vector<Endpoint> parts, client::EdgeNumber own,
             Arrived arrived, Duration patience)
    : parts_(std::move(parts)),
      own_(own),
      address_(parts_.at(own).address()),
      arrived_(std::move(arrived)),
      patience_(patience),
      acceptor_(io) {
  if (parts_[own].port() == 0) return;
  acceptor_ = tcp::acceptor(io, parts_[own]);
  accept();
}

void Roads::accept() {
  const auto welcome = [this](Line& line, std::string_view message) {
    wire::Reader reader(message);
    uint64_t& welcomed = welcomed_[reader.get<client::EdgeNumber>()];
    if (reader.get<uint64_t>() == welcomed) {
      ++welcomed;
      arrived_(reader.rest());
    }
    line.send(wire::encode(welcomed));
  };
  acceptor_.async_accept([this, welcome](error_code error, tcp::socket socket) {
    if (error) throw boost::system::system_error(error, "cannot accept another part's viewers");
    std::make_shared<Line>(std::move(socket), welcome, nullptr)->start();
    accept();
  });
}

void Roads::send(client::EdgeNumber edge, std::string_view viewer) {
  Road& road =
      outgoing_.try_emplace(edge, Road{boost::asio::steady_timer(acceptor_.get_executor())}).first->second;
  road.under_way.push_back(wire::encode(own_, uint64_t{road.arrived + road.under_way.size()}).append(viewer));
  if (!road.line) return dial(edge);
  road.line->send(road.under_way.back());
  if (road.under_way.size() == 1) await_receipt(edge);
}

void Roads::dial(client::EdgeNumber edge) {
  Road& road = outgoing_.at(edge);
  road.line = std::make_shared<Line>(
      tcp::socket(acceptor_.get_executor()),
      [this, edge](Line&, std::string_view message) { take_receipt(edge, wire::decode<uint64_t>(message)); },
      [this, edge, &road](error_code error) {
        if (!road.under_way.empty())
          spdlog::warn("cannot send viewers to part {}: {}", edge + 1, error.message());
        parts_[edge] = {};
        road.silence.cancel();
      });
  road.line->connect(parts_[edge]);
  for (const std::string& message : road.under_way) road.line->send(message);
  await_receipt(edge);
}

void Roads::take_receipt(client::EdgeNumber edge, uint64_t arrived) {
  Road& road = outgoing_.at(edge);
  for (; road.arrived < arrived && !road.under_way.empty(); ++road.arrived) road.under_way.pop_front();
  await_receipt(edge);
}

void Roads::await_receipt(client::EdgeNumber edge) {
  Road& road = outgoing_.at(edge);
  road.silence.expires_after(patience_);
  if (road.under_way.empty()) return;
  road.silence.async_wait([this, edge, &road](error_code cancelled) {
    if (cancelled || !lead_to(edge) || road.silence.expiry() > std::chrono::steady_clock::now()) return;
    spdlog::debug("the road to part {} is silent, and {} viewers take a new one", edge + 1,
                  road.under_way.size());
    road.line->close();
    dial(edge);
  });
}

}  // namespace duelcast::load
