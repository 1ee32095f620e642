#pragma once

#include <boost/asio/steady_timer.hpp>
#include <mutex>
#include <thread>

#include "app/machine/machine_disk.h"
#include "app/machine/machine_port.h"
#include "app/machine/own_nodes.h"
#include "app/machine/patient_disk.h"
#include "fleet/joining/courier.h"
#include "fleet/joining/live_world.h"

namespace duelcast {

struct JoinOptions {
  // With no address, it takes the listed one if the machine has that, or else the one that leads to the
  // fleet.
  joining::Wish self;
  // The name is only the host's, which the plan may spell in another way.
  bool has_host_name = false;
  // A host name or address of any machines of the fleet. It may be empty if a file is given.
  std::string seed;
  std::string secret;
  // From the operator's file, if there is one.
  joining::Edition given;
  // From an earlier try of this run.
  joining::Edition fetched;
};

// Runs a machine's courier on a thread of its own, and keeps the fleet file of its nodes current.
class Membership : private joining::LiveWorld {
 public:
  struct Standing {
    // The file lists the machine, and the others know that.
    bool may_run = false;
    bool has_left = false;
    std::string refusal;
    // The machine has found that it has another name or address. It starts over, with this edition.
    std::optional<joining::Edition> starts_over;
  };

  // Throws if the machine has no address to listen on.
  Membership(boost::asio::io_context& io, JoinOptions options, const std::filesystem::path& data);
  ~Membership() override;

  // These are for the thread that has made it.
  const std::string& name() const { return self_.name; }
  Standing standing() const;
  void leave();
  // Once the nodes have stopped. It blocks for a moment.
  void retire();

 private:
  std::vector<std::string> seeds() override { return seeds_; }
  bool save(const joining::Edition& edition) override;
  bool save(const joining::Vote& vote) override;
  bool save(const joining::Claim& claim) override;

  joining::Answer answer(const joining::Call& call);
  joining::Peer whereabouts(const joining::Edition& edition) const;
  bool has_moved() const;
  std::string refusal() const;
  void tick();
  void take_news();
  void publish();
  void look_up_seeds();
  void look_up_public_name();
  void read_own_nodes();
  void tell_trouble();
  std::string waiting_for() const;

  const JoinOptions options_;
  joining::Peer self_;
  MachineDisk disk_;
  PatientDisk writer_;
  // See kStandInVariable.
  std::filesystem::path stand_in_;
  Time next_try_of_disk_ = kNever;
  // Its public name has not been found.
  bool lacks_public_address_ = false;
  Time next_public_look_up_;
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
  // It reads its members' statuses only while a keeper asks for them.
  Time statuses_wanted_until_;
  Time read_at_;
  Time next_complaint_;
  boost::asio::steady_timer timer_{io_};
  mutable std::mutex mutex_;
  Standing standing_;
  std::thread thread_;
};

}  // namespace duelcast
