// What machines say to each other, and all that their rules may ask of the outside.
#pragma once

#include "fleet/joining/edition.h"

namespace duelcast::joining {

// Between a machine's calls.
inline constexpr Duration kPeriod = 500ms;
// For so long after word from it, a peer counts as present, and so does the fleet's writer.
inline constexpr Duration kFresh = 3s;

// Between two editions. Every node reads the whole file at each, which takes 0.5 s with 3,000 machines.
inline Duration edition_gap(const Edition& edition) {
  return std::max<Duration>(1s, 5ms * edition.pages.size());
}
// Between two reports of one wish.
inline Duration wish_gap(const Edition& edition) { return edition_gap(edition) / 3; }

// What a machine wants the file to say of it.
struct Wish {
  bool is_met_by(const Page* page) const {
    if (page == nullptr) return state == MachineState::leaving;
    return page->entry.number != 0 && page->address == address && (page->entry.lasting || !lasting) &&
           (state == MachineState::joining || state == page->entry.state);
  }

  std::string name;
  std::string address;
  std::string zone;
  std::string region;
  // The host name or address by which clients reach it, if not `address`.
  std::string public_name;
  uint32_t cores = 1;
  // If it is to have only edges, mixers or an ingest node.
  std::optional<Role> role;
  bool lasting = false;
  // Joining, for as long as its nodes do not run.
  MachineState state = MachineState::joining;
  // Machines that have passed it on. Those without a writer may call each other in a circle.
  uint8_t hops = 0;
};

// A bit for each machine's number.
struct Numbers {
  void add(size_t number) {
    bytes.resize(std::max(bytes.size(), number / 8 + 1));
    bytes[number / 8] |= 1U << (number % 8);
  }
  void add(const Numbers& others) {
    bytes.resize(std::max(bytes.size(), others.bytes.size()));
    for (size_t i = 0; i < others.bytes.size(); ++i) bytes[i] |= others.bytes[i];
  }
  bool has(size_t number) const {
    return number / 8 < bytes.size() && (bytes[number / 8] >> (number % 8) & 1U) != 0;
  }

  std::vector<uint8_t> bytes;
};

// Shares of capacity that are in use. Only their mean counts, so a report that is lost or doubled does no
// harm.
struct Mean {
  void add(const Mean& other) {
    sum += other.sum;
    count += other.count;
  }
  double value() const { return count > 0 ? sum / count : 0; }

  double sum = 0;
  double count = 0;
};

struct Load {
  void add(const Load& other) {
    edges.add(other.edges);
    mixers.add(other.mixers);
  }

  Mean edges;
  Mean mixers;
};

// What a machine and those below it have had to say since its last call.
struct Report {
  Numbers heard;
  std::vector<Wish> wishes;
  // By region.
  std::map<std::string, Load> loads;
  // Between keepers only: those that the caller has heard of from other keepers.
  Numbers heard_second_hand;
};

struct Ballot {
  uint64_t round = 0;
  Life life = 0;

  auto operator<=>(const Ballot&) const = default;
};

// Asks a keeper to promise a ballot, or with a diff to accept that, for the edition after the caller's.
struct Proposal {
  Ballot ballot;
  std::optional<Diff> diff;
};

// A keeper's word on the edition after `base`. It is on its disk before anybody hears it.
struct Vote {
  Stamp base;
  Ballot promised;
  Ballot accepted_in;
  std::optional<Diff> accepted;
};

struct Peer {
  // Empty for whoever is at that address.
  std::string name;
  std::string address;

  bool operator==(const Peer&) const = default;
};

// How each end of a call introduces itself. A command has no name.
struct Card {
  Peer peer;
  Life life = 0;
  Stamp has;
  // How long ago a keeper was able to write, by the last word that has come down to here.
  uint64_t writer_age_ms = UINT32_MAX;

  bool has_writer() const { return 1ms * writer_age_ms < kFresh; }
};

struct Call {
  Card from;
  std::string to;
  // What the other end lacks.
  std::vector<Diff> diffs;
  Report report;
  std::optional<Proposal> proposal;
};

struct Answer {
  Card from;
  std::vector<Diff> diffs;
  std::optional<Vote> vote;
  // By region: the share of its serving machines' capacity that is in use.
  std::map<std::string, double> use;
};

// What a cell's members say of themselves, by name.
struct CellHealth {
  std::set<std::string> running;
  // None, unless every log has a leader.
  std::set<std::string> caught_up;
};

// The server implements it with sockets and files, and the simulator with its own. No call below calls back
// before it returns, nor after the rules that made it are gone.
class Surroundings {
 public:
  virtual ~Surroundings() = default;

  virtual Time now() = 0;
  // Replies once, within a few seconds. `unauthorized` tells of another secret, and `unsupported` of another
  // format.
  virtual void call(const std::string& address, Call call, Reply<Answer> reply) = 0;
  // The present addresses of the name that the machine was told to join.
  virtual std::vector<std::string> seeds() { return {}; }
  // Durable if they return true.
  virtual bool save(const Edition& /*edition*/) { return true; }
  virtual bool save(const Vote& /*vote*/) { return false; }
  // Runs `job` on another thread, and then `done` on this one.
  virtual void work(std::function<void()> job, std::function<void()> done) = 0;
  // For such a job. It may block.
  virtual CellHealth inspect(const FleetFile& file, CellNumber cell) = 0;
};

}  // namespace duelcast::joining
