#pragma once

#include "fleet/joining/voting.h"

namespace duelcast::joining {

// What a command may ask of the outside.
class Visitor {
 public:
  virtual ~Visitor() = default;

  virtual Surroundings& world() = 0;
  // The world calls back only within these two.
  virtual void run_until(const std::function<bool()>& done) = 0;
  virtual void rest(Duration span) = 0;
  virtual WallMs wall_ms() = 0;
  virtual uint64_t random() = 0;
};

// A command's dealings with a running fleet that has [join]. Its calls block.
class Visit {
 public:
  // Fetches the newest edition from the world's seeds, or from the machines that this copy of the file lists,
  // however old it is. Throws if none answers.
  Visit(std::unique_ptr<Visitor> visitor, const FleetFile& copy, std::filesystem::path path);

  const Edition& fetched() const { return fetched_; }
  // That edition, as if it lay at the copy's path.
  FleetFile file() const { return fetched_.file(path_); }
  // The copy has an edit that is later than the fleet's last, as after a restore.
  bool is_behind_copy() const { return fetched_.stamp.edit() < copys_edit_; }
  // Whether that copy of the fleet's last edit has other settings, keys or cells.
  bool has_another_head(const FleetFile& copy) const;
  // Gives the edit for a copy that is ahead of the fleet until `submit`.
  uint64_t date_copy();
  // Whether enough keepers have answered to decide an edit.
  bool has_writer() const { return has_writer_; }
  // Throws unless they still do.
  void expect_writer();
  // Makes the edit from `file()` to `edited` with that head, and gives the outcome, which has what has
  // changed meanwhile. It throws if that includes what the edit changes.
  //
  // With `force` it goes on without a quorum, and editions that only absent machines have are then lost.
  const Edition& submit(const FleetFile& edited, Head head, bool force);

 private:
  // Gives the cards of those that answer.
  std::vector<Card> ask(const std::vector<Peer>& peers, bool until_one = false);
  // Of the keepers that answer.
  std::vector<Seat> lives_in(const Edition& edition);
  // The edit, for the present edition.
  Diff rebased(const Diff& edit, std::span<const Seat> lives = {}) const;
  bool has(const Diff& edit) const;

  std::unique_ptr<Visitor> visitor_;
  std::filesystem::path path_;
  uint64_t copys_edit_;
  Exchange exchange_;
  Proposer proposer_{exchange_};
  Edition fetched_;
  // The machine that has answered first.
  Peer reached_;
  bool has_writer_ = false;
  std::string trouble_;
};

}  // namespace duelcast::joining
