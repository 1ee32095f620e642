#pragma once

#include <boost/asio/steady_timer.hpp>
#include <mutex>
#include <thread>

#include "app/machine/machine_disk.h"
#include "app/machine/machine_port.h"
#include "app/machine/own_nodes.h"
#include "fleet/joining/courier.h"
#include "fleet/joining/live_world.h"

namespace duelcast {

struct JoinOptions {
  // With no address, it takes the listed one if the machine has that, or else the one that leads to the
  // fleet.
  joining::Wish self;
  // A host name or address of any machines of the fleet. It may be empty if a file is given.
  std::string seed;
  std::string secret;
  // From the operator's file, if there is one.
  joining::Edition given;
};

// Runs a machine's courier on a thread of its own, and keeps the fleet file of its nodes current.
class Membership : private joining::LiveWorld {
 public:
  struct Standing {
    // The file lists the machine, and the others know that.
    bool may_run = false;
    bool has_left = false;
    std::string refusal;
  };

  // Throws if the machine has no address to listen on.
  Membership(boost::asio::io_context& io, JoinOptions options, const std::filesystem::path& data);
  ~Membership() override;

  // These two are for the thread that has made it.
  Standing standing() const;
  void leave();

 private:
  std::vector<std::string> seeds() override { return seeds_; }
  bool save(const joining::Edition& edition) override;
  bool save(const joining::Vote& vote) override;
  // Gives whether it did not throw.
  bool write(const std::function<void()>& job);

  void tick();
  void take_news();
  void publish();
  void look_up_seeds();
  void read_own_nodes();
  void tell_trouble();
  std::string waiting_for() const;

  MachineDisk disk_;
  std::string seed_;
  std::vector<std::string> seeds_;
  Time next_look_up_;
  std::optional<joining::Courier> courier_;
  std::optional<MachinePort> port_;
  bool leaving_ = false;
  // The edition that the nodes have.
  joining::Stamp published_;
  std::vector<NodeEntry> nodes_;
  std::optional<NodeReadings> readings_;
  Time next_reading_;
  Time next_complaint_;
  std::string disk_trouble_;
  boost::asio::steady_timer timer_{io_};
  mutable std::mutex mutex_;
  Standing standing_;
  std::thread thread_;
};

}  // namespace duelcast
