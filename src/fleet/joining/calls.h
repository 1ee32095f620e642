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
  // Whether granting it would change nothing. That takes long only if `has_place_in` holds.
  bool is_met_by(const Edition& edition) const { return has_place_in(edition) && has_options_in(edition); }
  // Its address and state.
  bool has_place_in(const Edition& edition) const;
  bool has_options_in(const Edition& edition) const;
  // A public name that cannot be looked up just now keeps the address that it `had`.
  Asked asked(const Asked& had = {}) const;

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
  wire::Since<12> since_12;
  // See Asked. The folder is 0 only if the wish has come in format 11.
  std::string public_address;
  uint64_t folder = 0;
};

// A data folder has held a machine's name.
struct Claim {
  std::string name;
  uint64_t folder = 0;
  // The folder that had it before. An old copy of the fleet file may bring that back.
  uint64_t predecessor = 0;
  // Where it was last listed. Whichever folder a page names there, that is no successor.
  std::string address;

  bool operator==(const Claim&) const = default;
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

// What a keeper leaves with one other at a clean stop. Its next run goes on under that life if its disk is as
// it was then, since it remembers every vote. The other gives this to one run only.
struct Handover {
  Life life = 0;
  Stamp edition;
  uint64_t vote_hash = 0;
};

struct Call {
  Card from;
  std::string to;
  // What the other end lacks.
  std::vector<Diff> diffs;
  Report report;
  std::optional<Proposal> proposal;
  wire::Since<12> since_12;
  std::optional<Handover> handover;
  bool wants_statuses = false;
};

struct Answer {
  Card from;
  std::vector<Diff> diffs;
  std::optional<Vote> vote;
  // By region: the share of its serving machines' capacity that is in use.
  std::map<std::string, double> use;
  wire::Since<12> since_12;
  std::optional<Handover> handover;
  // The /status of each of its members of cells that it has read just now, by name.
  std::map<std::string, std::string> statuses;
};

// What a cell's members say of themselves, by name.
struct CellHealth {
  std::set<std::string> running;
  // None, unless every log has a leader.
  std::set<std::string> caught_up;
};
using CellsHealth = std::map<CellNumber, CellHealth>;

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
  virtual bool save(const Claim& /*claim*/) { return true; }
  // Runs `job` on another thread, and then `done` on this one.
  virtual void work(std::function<void()> job, std::function<void()> done) = 0;
  // For such a job. It may block.
  virtual CellsHealth inspect(const FleetFile& file, const std::set<CellNumber>& cells) = 0;
};

}  // namespace duelcast::joining
