// A batch is one SADD into each host's set, and a WAIT for one replica, which makes a majority. That is less
// than Duelcast does: there is no answer for each vote, and an ID could count for both hosts.
#include "redis.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/read_until.hpp>
#include <boost/asio/write.hpp>

#include "fleet/admin_client.h"

namespace duelcast::bench {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;

constexpr Duration kPatience = 60s;

// Every command used here has an integer for its reply.
uint64_t take_reply(std::string& input, size_t size) {
  const std::string line = input.substr(0, size - 2);
  input.erase(0, size);
  uint64_t number = 0;
  if (!line.starts_with(':') || !absl::SimpleAtoi(line.substr(1), &number)) {
    throw std::runtime_error("Redis answered " + line);
  }
  return number;
}

// The reply to the last of these commands, which are a line each.
uint64_t ask(uint16_t port, const std::string& commands) {
  asio::io_context io;
  tcp::socket socket(io);
  socket.connect({asio::ip::address_v4::loopback(), port});
  asio::write(socket, asio::buffer(commands));
  std::string input;
  uint64_t reply = 0;
  for (auto left = std::ranges::count(commands, '\n'); left > 0; --left) {
    reply = take_reply(input, asio::read_until(socket, asio::dynamic_buffer(input), "\r\n"));
  }
  return reply;
}

void await_reply(uint16_t port, const std::string& commands, uint64_t wanted) {
  repeat_until_done(kPatience, [&]() -> std::string {
    try {
      const uint64_t reply = ask(port, commands);
      return reply == wanted ? "" : fmt::format("Redis gives {} and not {} for {}", reply, wanted, commands);
    } catch (const std::runtime_error& error) {
      return error.what();
    }
  });
}

class RedisLine : public Line {
 public:
  RedisLine(asio::io_context& io, uint16_t port, Answered answered)
      : socket_(io), answered_(std::move(answered)) {
    socket_.connect({asio::ip::address_v4::loopback(), port});
    socket_.set_option(tcp::no_delay(true));
    read();
  }

  bool ready() const override { return true; }

  void send(uint32_t number, std::span<const Cast> votes) override {
    Batch& batch = batches_.emplace_back(Batch{number});
    for (const HostNumber host : {0, 1}) {
      unsent_ += fmt::format("*{}\r\n$4\r\nSADD\r\n$5\r\nhost{}\r\n",
                             2 + std::ranges::count(votes, host, &Cast::host), host);
      for (const Cast& vote : votes) {
        if (vote.host != host) continue;
        unsent_.append("$16\r\n")
            .append(reinterpret_cast<const char*>(&vote.id), sizeof vote.id)
            .append("\r\n");
        batch.new_votes[host] += vote.repeat ? 0 : 1;
      }
    }
    unsent_ += "WAIT 1 0\r\n";
    for (const Cast& vote : votes) {
      batch.answers.push_back({vote.repeat ? Verdict::already_counted : Verdict::counted, vote.host});
    }
    write();
  }

 private:
  struct Batch {
    uint32_t number = 0;
    std::array<uint64_t, 2> new_votes{};
    // They hold if each SADD adds just the new votes.
    std::vector<VoteAnswer> answers;
    size_t replies = 0;
  };

  void write() {
    if (!sending_.empty() || unsent_.empty()) return;
    sending_.swap(unsent_);
    asio::async_write(socket_, asio::buffer(sending_), [this](boost::system::error_code error, size_t) {
      if (error) throw boost::system::system_error(error);
      sending_.clear();
      write();
    });
  }

  void read() {
    asio::async_read_until(socket_, asio::dynamic_buffer(input_), "\r\n",
                           [this](boost::system::error_code error, size_t size) {
                             if (error) throw boost::system::system_error(error);
                             take(take_reply(input_, size));
                             read();
                           });
  }

  void take(uint64_t reply) {
    Batch& batch = batches_.at(0);
    if (batch.replies < batch.new_votes.size()) {
      if (reply != batch.new_votes[batch.replies++]) throw std::runtime_error("Redis added the wrong votes");
      return;
    }
    if (reply == 0) throw std::runtime_error("no Redis replica has the votes");
    answered_(batch.number, batch.answers);
    batches_.pop_front();
  }

  tcp::socket socket_;
  Answered answered_;
  std::deque<Batch> batches_;
  std::string unsent_;
  std::string sending_;
  std::string input_;
};

// Huge pages help Redis, and rewrites of its files would only add to its cost.
std::vector<std::string> server_command(uint16_t port, uint16_t primary) {
  const std::string folder = fmt::format("redis-{}", port);
  std::filesystem::create_directory(folder);
  std::vector<std::string> command = {"env", "MALLOC_CONF=thp:always", "redis-server"};
  std::vector<std::pair<std::string, std::string>> options = {
      {"bind", "127.0.0.1"},
      {"port", std::to_string(port)},
      {"dir", folder},
      {"logfile", "log"},
      {"appendonly", "yes"},
      {"appendfsync", "always"},
      {"save", ""},
      {"auto-aof-rewrite-percentage", "0"},
      {"disable-thp", "no"},
      {"repl-diskless-sync-delay", "0"},
      {"client-output-buffer-limit", "replica 0 0 0"}};
  if (port != primary) options.emplace_back("replicaof", fmt::format("127.0.0.1 {}", primary));
  for (const auto& [name, value] : options) command.insert(command.end(), {"--" + name, value});
  return command;
}

}  // namespace

Redis::Redis() {
  while (ports_.size() < 3) {
    ports_.push_back(free_port());
    servers_.emplace_back(server_command(ports_.back(), ports_.front()));
    await_reply(ports_.back(), "SCARD host0\r\n", 0);
  }
  await_reply(ports_.front(), "INCR started\r\nWAIT 2 500\r\n", 2);
}

BurstResult Redis::run(const BurstPlan& plan) {
  BurstResult result = run_burst(plan, [this](client::Network& network, size_t, Line::Answered answered) {
    return std::make_unique<RedisLine>(network.io(), ports_.front(), std::move(answered));
  });
  for (const uint16_t port : ports_) {
    for (const size_t host : {0, 1}) {
      await_reply(port, fmt::format("SCARD host{}\r\n", host), result.counts.at(0)[host]);
    }
  }
  return result;
}

double Redis::cpu_s() const {
  double total = 0;
  for (const Process& server : servers_) total += cpu_s_of(server.pid());
  return total;
}

}  // namespace duelcast::bench
