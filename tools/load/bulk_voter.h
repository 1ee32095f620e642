// The platform's own vote connections. They carry gifts, resends through another edge, and the open votes of
// viewers who have left. A gift enters in its battle's region, and a viewer's vote in the viewer's.
#pragma once

#include "check/recorder.h"
#include "load/platform.h"

namespace duelcast::load {

class BulkVoter {
 public:
  struct Parcel {
    client::Cast cast;
    // False if the voter's own link held it up.
    check::Standing standing;
    std::optional<client::EdgeNumber> avoid;
    // Shared by its resends, since an answer to any of them counts.
    std::shared_ptr<bool> answered{};
  };
  // With a verdict that is not worth retrying.
  using Answered = std::function<void(Time now, const Parcel& parcel, VoteAnswer answer)>;

  BulkVoter(client::Network& network, const Platform& platform, check::Recorder& recorder, Duration timeout,
            Answered answered);
  ~BulkVoter();

  // Sends it with the next batch, and again after each timeout until it is answered.
  void send(const Parcel& parcel);
  size_t open_votes() const { return open_votes_; }

 private:
  class Line;

  void queue(Parcel parcel);
  void flush(Time now);
  Line& pick_line(Time now, const Parcel& parcel);

  const Platform& platform_;
  check::Recorder& recorder_;
  Duration timeout_;
  Answered answered_;
  // Region after region, with as many for each.
  std::vector<std::unique_ptr<Line>> lines_;
  std::vector<Parcel> unsent_;
  client::Alarm alarm_;
  size_t open_votes_ = 0;
  size_t turn_ = 0;
};

}  // namespace duelcast::load
