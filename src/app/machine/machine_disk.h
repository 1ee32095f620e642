#pragma once

#include "fleet/joining/calls.h"

namespace duelcast {

// What a machine keeps of a fleet that it has joined, in a folder of its data folder:
//
//   fleet.toml      what its nodes run on, beside the files that this names
//   fleet.edition   the newest Edition that it has seen
//   fleet.vote      its last Vote as a keeper
//   fleet.claim     its Claim
//
// The last three are an XXH3-64 of the rest as a varint, the writer's format, and the value. One that is
// damaged counts as lost. Writes throw std::system_error.
class MachineDisk {
 public:
  explicit MachineDisk(const std::filesystem::path& data) : folder_(data / "fleet.live") {}

  std::filesystem::path fleet_file() const { return folder_ / "fleet.toml"; }
  // None unless it is of a fleet with that node secret.
  joining::Edition edition(std::string_view secret) const;
  joining::Vote vote() const;
  joining::Claim claim() const;

  void save(const joining::Edition& edition) const;
  void save(const joining::Vote& vote) const;
  void save(const joining::Claim& claim) const;
  // The fleet runs on a plain file, whose edits no edition has.
  void forget_edition() const;

 private:
  std::filesystem::path folder_;
};

// Writes that fleet file, and beside it the files that it names. It leaves a file alone that is the same,
// since nodes would read it again.
void publish(const joining::Edition& edition, const joining::Page& own,
             const std::filesystem::path& fleet_file);

}  // namespace duelcast
