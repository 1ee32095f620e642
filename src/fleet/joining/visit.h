#pragma once

#include "fleet/joining/live_world.h"
#include "fleet/joining/voting.h"

namespace duelcast::joining {

// A command's dealings with a running fleet that has [join]. Its calls block.
class Visit {
 public:
  // Fetches the newest edition from the machines that this copy of the file lists, however old it is, or that
  // DUELCAST_JOIN names. Throws if none answers.
  Visit(const FleetFile& copy, std::filesystem::path path);

  // That edition, as if it lay at the copy's path.
  FleetFile file() const { return fetched_.file(path_); }
  // Makes the edit from `file()` to `edited`, and gives the outcome, which has what has changed meanwhile. It
  // throws if that includes what the edit changes. With `renew`, certificates are read again from the copy's
  // folder.
  //
  // `force` needs no quorum. Editions that the keepers write meanwhile are lost.
  FleetFile submit(const FleetFile& edited, bool renew, bool force);

 private:
  // Gives the cards of those that answer.
  std::vector<Card> ask(const std::vector<Peer>& peers, bool until_one = false);
  void run_until(const std::function<bool()>& done);
  void impose(const Diff& edit);
  // The edit, for the present edition.
  Diff rebased(const Diff& edit) const;
  bool has(const Diff& edit) const;

  std::filesystem::path path_;
  boost::asio::io_context io_;
  LiveWorld world_;
  Exchange exchange_;
  Proposer proposer_{exchange_};
  Edition fetched_;
  // The machine that has answered first.
  Peer reached_;
  std::string trouble_;
};

// The file at that path, or the running fleet's newest edition if the file has [join] and a machine answers.
FleetFile load_current(const std::filesystem::path& path);

}  // namespace duelcast::joining
