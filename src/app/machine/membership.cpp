#include "app/machine/membership.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <boost/asio/ip/udp.hpp>
#include <boost/asio/post.hpp>

#include "fleet/machine_list.h"

namespace duelcast {
namespace {

namespace ip = boost::asio::ip;

constexpr Duration kReadingGap = 1s;
constexpr Duration kComplaintGap = 10s;
// While the machine has word of a writer, it needs no seed.
constexpr Duration kRareLookUpGap = 1min;

// The sockets only ask the kernel, and send nothing.
std::string own_address(const joining::Edition& edition, const std::string& name, const std::string& seed) {
  boost::asio::io_context io;
  boost::system::error_code error;
  if (const joining::Page* page = edition.find(name)) {
    const ip::udp::endpoint listed(ip::make_address(page->address), 0);
    ip::udp::socket socket(io);
    if (!socket.open(listed.protocol(), error) && !socket.bind(listed, error)) return page->address;
  }
  std::vector<std::string> others = addresses_of(seed);
  for (const auto& page : edition.pages) others.push_back(page->address);
  for (const std::string& other : others) {
    ip::udp::socket socket(io);
    if (!socket.connect({ip::make_address(other), joining::kCourierPort}, error))
      return socket.local_endpoint().address().to_string();
  }
  throw std::runtime_error(
      fmt::format("cannot find {}, or has no route there", seed.empty() ? "the fleet" : seed));
}

}  // namespace

Membership::Membership(boost::asio::io_context& io, JoinOptions options, const std::filesystem::path& data)
    : LiveWorld(io, options.secret), disk_(data), seed_(std::move(options.seed)) {
  joining::Edition edition = disk_.edition(options.secret);
  joining::Wish& self = options.self;
  // A file that lacks a new machine has only old addresses to offer, which would be tried before the seed's.
  if (edition.exists() || seed_.empty() || options.given.find(self.name) != nullptr)
    edition = joining::edition_at_start(std::move(edition), options.given);
  if (options.given.exists() && edition.exists() && edition.stamp != options.given.stamp)
    spdlog::info(
        "goes by the fleet's edition, which is later than the given file: edit it with `duelcast fleet`");
  if (self.address.empty()) self.address = own_address(edition, self.name, seed_);
  post.listen(self.address, [this](const joining::Call& call) { return courier_->answer(call); });
  spdlog::info("running as machine {} at {}", self.name, self.address);
  courier_.emplace(static_cast<Surroundings&>(*this), self, joining::new_life(), std::move(edition),
                   disk_.vote());
  courier_->on_news = [this] { take_news(); };
  port_.emplace(io_, self.address, *courier_, static_cast<Surroundings&>(*this),
                [this] { return waiting_for(); });
  next_complaint_ = now() + joining::kFresh;
  boost::asio::post(io_, [this] { tick(); });
  thread_ = std::thread([this] { io_.run(); });
}

Membership::~Membership() {
  io_.stop();
  thread_.join();
  stop_work();
}

Membership::Standing Membership::standing() const {
  const std::scoped_lock lock(mutex_);
  return standing_;
}

void Membership::leave() {
  boost::asio::post(io_, [this] {
    leaving_ = true;
    published_ = {};
    courier_->leave();
  });
}

bool Membership::save(const joining::Edition& edition) {
  return write([&] { disk_.save(edition); });
}

bool Membership::save(const joining::Vote& vote) {
  return write([&] { disk_.save(vote); });
}

bool Membership::write(const std::function<void()>& job) {
  try {
    job();
    return true;
  } catch (const std::exception& error) {
    if (std::exchange(disk_trouble_, error.what()) != error.what()) spdlog::error("{}", disk_trouble_);
    return false;
  }
}

void Membership::tick() {
  look_up_seeds();
  courier_->tick();
  take_news();
  read_own_nodes();
  tell_trouble();
  timer_.expires_after(joining::kPeriod);
  timer_.async_wait([this](boost::system::error_code) { tick(); });
}

void Membership::take_news() {
  publish();
  const std::scoped_lock lock(mutex_);
  standing_ = {!nodes_.empty() && courier_->may_run(), leaving_ && courier_->has_left(), courier_->refusal()};
}

// A machine knows better than the fleet whether it is silent or leaving. So its nodes serve on while it is
// cut off, and start without a writer.
void Membership::publish() {
  const joining::Edition& edition = courier_->edition();
  const joining::Page* listed = courier_->own_page();
  if (listed == nullptr || published_ == edition.stamp) return;
  write([&] {
    FleetFile own = edition.file_of(*listed);
    for (auto& [name, entry] : own.machines) {
      if (entry.state >= MachineState::leaving && !leaving_) entry.state = MachineState::serving;
    }
    disk_.publish(edition, {.name = listed->name, .text = own.machine_texts().at(listed->name)});
    nodes_ = own.nodes;
    published_ = edition.stamp;
  });
}

void Membership::look_up_seeds() {
  if (now() < next_look_up_ + (courier_->has_writer() ? kRareLookUpGap : Duration())) return;
  next_look_up_ = kNever - kRareLookUpGap;
  auto found = std::make_shared<std::vector<std::string>>();
  work([found, seed = seed_] { *found = addresses_of(seed); },
       [this, found] {
         if (!found->empty()) seeds_ = std::move(*found);
         next_look_up_ = now() + joining::kFresh;
       });
}

void Membership::read_own_nodes() {
  if (nodes_.empty() || now() < next_reading_) return;
  next_reading_ = kNever;
  read_nodes(io_, nodes_, [this](const NodeReadings& readings) {
    readings_ = readings;
    next_reading_ = now() + (readings.run ? kReadingGap : Duration());
    post.release.fleet = std::max(post.release.fleet, readings.format);
    if (readings.run) courier_->set_running(readings.load);
  });
}

std::string Membership::waiting_for() const {
  if (leaving_) return "the machine is leaving";
  const joining::Page* page = courier_->own_page();
  if (!readings_ || (page != nullptr && page->entry.state == MachineState::joining))
    return "the machine is joining";
  if (readings_->not_ready.empty()) return "";
  return fmt::format("not ready: {}", fmt::join(readings_->not_ready, ", "));
}

void Membership::tell_trouble() {
  if (courier_->has_writer()) next_complaint_ = now() + joining::kFresh;
  if (now() < next_complaint_) return;
  next_complaint_ = now() + kComplaintGap;
  const bool is_unknown = !seed_.empty() && seeds_.empty();
  spdlog::warn("{} ({})",
               nodes_.empty() ? "waits to join a fleet that has [join] and a writer"
                              : "the fleet has no writer in reach, so joins and edits wait",
               is_unknown ? "cannot find " + seed_ : courier_->trouble());
}

}  // namespace duelcast
