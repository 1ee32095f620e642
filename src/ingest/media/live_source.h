#pragma once

#include "ingest/media/playout.h"

namespace duelcast::ingest {

// The senders of one host in turn. The newest that has given a picture wins.
class LiveSource final : public Source {
 public:
  // From any thread: a new sender.
  void add(std::unique_ptr<Demuxer> demuxer);
  // From now on it opens that address whenever it has no sender, or always if the address listens.
  void keep_opening(const std::string& address, bool listens);
  // `take` then throws Refusal once its sender has gone.
  void expect_no_other() { is_last_ = true; }
  // Waits for a sender's picture. Unless it is `patient`, it gives up once it has no sender.
  bool await_picture(bool patient);

  void go_on_air() override;
  std::optional<Take> take(const Order& order, const std::stop_token& stop) override;

 private:
  struct Sender {
    std::shared_ptr<LiveStream> stream;
    std::shared_ptr<Playout> playout;
  };

  bool has_sender();
  // Null if no sender has a picture.
  std::shared_ptr<Playout> winner();

  bool is_last_ = false;
  std::mutex mutex_;
  Time since_ = kLongAgo;
  // The newest last.
  std::vector<Sender> senders_;
  std::jthread opener_;
};

// A file to repeat, a pipe, or a stream's address. It waits for a picture, also for the first sender of an
// address that listens. Throws Refusal if there is none.
std::unique_ptr<Source> open_source(const std::string& path);

}  // namespace duelcast::ingest
