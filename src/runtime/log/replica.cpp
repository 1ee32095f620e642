#include "runtime/log/replica.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "runtime/log/member.h"

namespace duelcast {
namespace {

using raft::Log;

raft::Stored load(Node& node, Disk& disk) {
  const Cell& cell = *node.fleet().find_cell(node.self().cell);
  raft::Stored stored = raft::recover(disk);
  const raft::FileHead head{.epoch = stored.head.epoch, .cell = cell.number, .logs = cell.logs};
  if (head.epoch != 0 && stored.head != head) {
    throw Refusal(Code::conflict,
                  fmt::format("the data folder is of cell {} with {} logs, but {} is in cell {} with {} logs",
                              stored.head.cell, stored.head.logs, node.self().name, cell.number, cell.logs));
  }
  stored.head = head;
  stored.logs.resize(cell.logs);
  uint64_t& damaged =
      node.metrics().counter("log_damaged_files_total", "Files found torn or damaged at the start.");
  for (const auto& [name, bytes] : stored.unreadable) {
    spdlog::warn("{}: ignoring the last {} bytes of {}, which are torn or damaged", node.self().name, bytes,
                 name);
    ++damaged;
  }
  return stored;
}

std::string why_absent(const raft::Peer& peer, Epoch epoch) {
  if (peer.epoch != 0 && peer.epoch != epoch) return "has the data of another epoch";
  return peer.disk_works ? "is out of reach" : "has a failing disk";
}

}  // namespace

Replica::Replica(Node& node, Disk& disk, std::vector<Machine*> machines) : Part(node) {
  raft::Stored stored = load(node, disk);
  invariant(machines.size() == stored.logs.size(), "each log has one machine");
  member_ = std::make_unique<raft::CellMember>(node, disk, std::move(stored), machines);
  const auto sum_over_logs = [this](const char* name, const char* help, auto read) {
    node_.metrics().gauge(name, help, [this, read] {
      double sum = 0;
      for (const Log& log : member_->logs()) sum += std::invoke(read, log);
      return sum;
    });
  };
  sum_over_logs("log_leading", "Logs that this node leads.", &Log::leads);
  sum_over_logs("log_leaderless", "Logs of which this node knows no leader.",
                [](const Log& log) { return log.status().leader == NodeId::none; });
  sum_over_logs("log_not_voting", "Logs in which this node is not yet a voter.",
                [](const Log& log) { return !log.status().voter; });
  sum_over_logs("log_lag_entries", "Committed entries that this node has not applied.",
                [](const Log& log) { return log.status().lag; });
  sum_over_logs("log_backlog_bytes", "Entries that this node holds and has not applied.", &Log::backlog);
  sum_over_logs("log_memory_bytes", "Entries in memory.", &Log::memory_bytes);
}

Replica::~Replica() = default;

LogId Replica::id(LogNumber log) const {
  const raft::FileHead& head = member_->context().wal.head();
  return {head.epoch, head.cell, log};
}

bool Replica::leads(LogNumber log) const { return member_->logs()[log].leads(); }

bool Replica::caught_up(LogNumber log) const { return member_->logs()[log].caught_up(); }

bool Replica::current(LogNumber log) const { return member_->logs()[log].current(); }

Time Replica::proposed(LogNumber log, LogIndex index) const { return member_->logs()[log].proposed(index); }

LogIndex Replica::applied(LogNumber log) const { return member_->logs()[log].in_machine(); }

LogIndex Replica::propose(LogNumber log, Bytes entry) {
  return member_->logs()[log].propose(std::move(entry));
}

size_t Replica::backlog(LogNumber log) const { return member_->logs()[log].backlog(); }

void Replica::set_crowded(LogNumber log, bool crowded) { member_->set_crowded(log, crowded); }

void Replica::found(Reply<Epoch> reply) { member_->founding().found(std::move(reply)); }

std::vector<LogStatus> Replica::status() const {
  std::vector<LogStatus> all;
  for (const Log& log : member_->logs()) all.push_back(log.status());
  return all;
}

void Replica::on_peer_reset(NodeId peer) { member_->on_peer_reset(peer); }

void Replica::on_drain() {
  member_->context().stopping = true;
  member_->context().work.set_soon();
}

bool Replica::drained() const { return std::ranges::none_of(member_->logs(), &Log::handing_over); }

std::string Replica::waiting_for() const {
  const raft::Context& context = member_->context();
  if (context.epoch() == 0) return "the cell to be founded, a leader, or all members to agree on an epoch";
  if (!context.wal.works()) return "the disk: " + context.wal.trouble();
  for (size_t number = 0; number < member_->logs().size(); ++number) {
    const Log& log = member_->logs()[number];
    if (log.status().leader != NodeId::none) {
      if (!log.caught_up()) return fmt::format("log {} to catch up with its leader", number);
      continue;
    }
    std::string text = fmt::format("a leader of log {}", number);
    for (const raft::Peer& peer : context.peers) {
      if (context.misses(peer)) text += fmt::format("; {} {}", peer.name, why_absent(peer, context.epoch()));
    }
    return text;
  }
  return {};
}

}  // namespace duelcast
