#pragma once

#include <boost/asio/thread_pool.hpp>

#include "fleet/joining/post.h"

namespace duelcast::joining {

Life new_life();

// Surroundings with real time, sockets and threads, but no disk. The io_context must not run once it is gone.
class LiveWorld : public Surroundings {
 public:
  LiveWorld(boost::asio::io_context& io, std::string_view secret) : post(io, secret), io_(io) {}

  Time now() override { return std::chrono::time_point_cast<Duration>(std::chrono::steady_clock::now()); }
  void call(const std::string& address, Call call, Reply<Answer> reply) override {
    post.call(address, call, std::move(reply));
  }
  void work(std::function<void()> job, std::function<void()> done) override;
  CellsHealth inspect(const FleetFile& file, const std::set<CellNumber>& cells) override;

  Post post;

 protected:
  // Jobs call back, so a derived class must end them before it goes.
  void stop_work() {
    workers_.stop();
    workers_.join();
  }

  boost::asio::io_context& io_;

 private:
  // An inspection that waits for a dead member and a look-up that waits for DNS hold up no draft.
  boost::asio::thread_pool workers_{3};
};

}  // namespace duelcast::joining
