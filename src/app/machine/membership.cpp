#include "app/machine/membership.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <boost/asio/post.hpp>

#include "app/file_watch.h"
#include "app/machine/whereabouts.h"
#include "fleet/machine_list.h"

namespace duelcast {
namespace {

constexpr Duration kReadingGap = 1s;
constexpr Duration kComplaintGap = 10s;
constexpr Duration kDiskRest = 5s;
constexpr Duration kLongestRetiring = 2s;
// While the machine has word of a writer, it needs no seed.
constexpr Duration kRareLookUpGap = 1min;
// Longer than between two inspections in the largest fleet.
constexpr Duration kStatusesWanted = 2min;

}  // namespace

Membership::Membership(boost::asio::io_context& io, JoinOptions options, const std::filesystem::path& data)
    : LiveWorld(io, options.secret),
      options_(std::move(options)),
      disk_(data),
      seeds_(addresses_of(options_.seed)) {
  if (const char* stand_in = std::getenv(kStandInVariable)) stand_in_ = stand_in;
  const joining::Edition& given = options_.given;
  joining::Edition edition = disk_.edition(options_.secret);
  // Without its edition, nothing shows that the claim is of this fleet.
  joining::Claim claim = edition.exists() ? disk_.claim() : joining::Claim();
  // A file that lacks a new machine has only old addresses to offer, which would be tried before the seed's.
  if (edition.exists() || options_.seed.empty() || given.find(whereabouts(given).name) != nullptr)
    edition = joining::edition_at_start(std::move(edition), given);
  if (options_.fetched.stamp > edition.stamp) edition = options_.fetched;
  if (given.exists() && edition.exists() && edition.stamp != given.stamp)
    spdlog::info(
        "goes by the fleet's edition, which is later than the given file: edit it with `duelcast fleet`");
  self_ = whereabouts(edition);
  if (self_.address.empty()) {
    throw std::runtime_error(fmt::format("cannot find {}, or has no route there",
                                         options_.seed.empty() ? "the fleet" : options_.seed));
  }
  joining::Wish wish = options_.self;
  wish.name = self_.name;
  wish.address = self_.address;
  wish.public_address = public_address_of(wish.public_name, wish.address);
  lacks_public_address_ = !wish.public_name.empty() && wish.public_address.empty();
  post.listen(self_.address, [this](const joining::Call& call) { return answer(call); });
  spdlog::info("running as machine {} at {}", self_.name, self_.address);
  courier_.emplace(static_cast<Surroundings&>(*this), wish, joining::new_life(), std::move(edition),
                   disk_.vote(), std::move(claim));
  courier_->on_news = [this] { take_news(); };
  port_.emplace(io_, self_.address, *courier_, static_cast<Surroundings&>(*this),
                [this] { return waiting_for(); });
  next_complaint_ = now() + joining::kFresh;
  next_look_up_ = now() + (seeds_.empty() ? Duration() : joining::kFresh);
  boost::asio::post(io_, [this] { tick(); });
  thread_ = std::thread([this] { io_.run(); });
}

Membership::~Membership() {
  io_.stop();
  thread_.join();
  stop_work();
  std::error_code stays;
  if (!stand_in_.empty()) remove_all(stand_in_.parent_path(), stays);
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

void Membership::retire() {
  const auto retired = std::make_shared<std::promise<void>>();
  const std::future<void> done = retired->get_future();
  boost::asio::post(io_, [this, retired] { courier_->retire([retired] { retired->set_value(); }); });
  done.wait_for(kLongestRetiring);
}

bool Membership::save(const joining::Edition& edition) {
  return writer_.write([disk = disk_, edition] { disk.save(edition); });
}

bool Membership::save(const joining::Vote& vote) {
  return writer_.write([disk = disk_, vote] { disk.save(vote); });
}

bool Membership::save(const joining::Claim& claim) {
  return writer_.write([disk = disk_, claim] { disk.save(claim); });
}

joining::Answer Membership::answer(const joining::Call& call) {
  joining::Answer answer = courier_->answer(call);
  if (!call.wants_statuses) return answer;
  statuses_wanted_until_ = now() + kStatusesWanted;
  if (readings_ && now() - read_at_ < joining::kFresh) answer.statuses = readings_->statuses;
  return answer;
}

joining::Peer Membership::whereabouts(const joining::Edition& edition) const {
  const joining::Wish& self = options_.self;
  const std::string name = options_.has_host_name ? own_name(edition, self.name) : self.name;
  return {name, self.address.empty() ? own_address(edition, name, seeds_) : self.address};
}

// Until the fleet lists it, an interface may come up, and an edition may show how the fleet knows it.
bool Membership::has_moved() const {
  if (courier_->own_page() != nullptr || !nodes_.empty()) return false;
  const joining::Peer found = whereabouts(courier_->edition());
  return !found.address.empty() && found != self_;
}

std::string Membership::refusal() const {
  if (!post.outdated.empty()) return post.outdated;
  // One that is listed has an address from before, or other nodes that must not wait for this.
  if (options_.self.role == Role::ingest && lacks_public_address_ && courier_->edition().exists() &&
      courier_->edition().find(self_.name) == nullptr) {
    return fmt::format("cannot find {}: an ingest node needs the IP address of its --public-name",
                       options_.self.public_name);
  }
  return courier_->refusal();
}

void Membership::tick() {
  look_up_seeds();
  look_up_public_name();
  take_news();
  // It must not ask for a place that it is about to give up.
  if (standing_.starts_over || (!standing_.refusal.empty() && nodes_.empty())) return;
  courier_->tick();
  take_news();
  read_own_nodes();
  tell_trouble();
  timer_.expires_after(joining::kPeriod);
  timer_.async_wait([this](boost::system::error_code) { tick(); });
}

void Membership::take_news() {
  const joining::Edition& edition = courier_->edition();
  // Until it has one, it does not know which of its addresses fits.
  if (edition.exists()) post.call_from(self_.address);
  post.release.fleet = std::max(post.release.fleet, edition.format());
  publish();
  Standing standing{!nodes_.empty() && courier_->may_run(), leaving_ && courier_->has_left(), refusal()};
  if (standing_.starts_over || has_moved()) standing = {.starts_over = edition};
  const std::scoped_lock lock(mutex_);
  standing_ = std::move(standing);
}

// A machine knows better than the fleet whether it is silent or leaving. So its nodes serve on while it is
// cut off, and start without a writer. Nor does a failing disk keep an edition from them.
void Membership::publish() {
  const joining::Edition& edition = courier_->edition();
  const joining::Page* listed = courier_->own_page();
  if (listed == nullptr || (published_ == edition.stamp && now() < next_try_of_disk_)) return;
  published_ = edition.stamp;
  next_try_of_disk_ = now() + kDiskRest;
  try {
    FleetFile own = edition.file_of(*listed);
    for (auto& [name, entry] : own.machines) {
      if (entry.state >= MachineState::leaving && !leaving_) entry.state = MachineState::serving;
    }
    const joining::Page page{.name = listed->name, .text = own.machine_texts().at(listed->name)};
    if (writer_.write(
            [edition, page, path = disk_.fleet_file()] { duelcast::publish(edition, page, path); })) {
      if (!stand_in_.empty()) remove(stand_in_);
      next_try_of_disk_ = kNever;
    } else if (!stand_in_.empty()) {
      create_directory(stand_in_.parent_path());
      permissions(stand_in_.parent_path(), std::filesystem::perms::owner_all);
      duelcast::publish(edition, page, stand_in_);
    }
    nodes_ = own.nodes;
  } catch (const std::exception& error) {
    spdlog::error("cannot give its nodes the fleet's edition: {}", error.what());
  }
}

void Membership::look_up_seeds() {
  if (now() < next_look_up_ + (courier_->has_writer() ? kRareLookUpGap : Duration())) return;
  next_look_up_ = kNever - kRareLookUpGap;
  auto found = std::make_shared<std::vector<std::string>>();
  work([found, seed = options_.seed] { *found = addresses_of(seed); },
       [this, found] {
         if (!found->empty()) seeds_ = std::move(*found);
         next_look_up_ = now() + joining::kFresh;
       });
}

void Membership::look_up_public_name() {
  const auto is_ingest = [](const NodeEntry& node) { return node.member.role == Role::ingest; };
  if (!lacks_public_address_ || now() < next_public_look_up_ || std::ranges::none_of(nodes_, is_ingest))
    return;
  next_public_look_up_ = kNever;
  auto found = std::make_shared<std::string>();
  work([found, name = options_.self.public_name,
        own = self_.address] { *found = public_address_of(name, own); },
       [this, found] {
         next_public_look_up_ = now() + kComplaintGap;
         lacks_public_address_ = found->empty();
         if (!lacks_public_address_) return courier_->set_public_address(*found);
         spdlog::error("cannot find {}, so its ingest nodes send hosts to the address that they had",
                       options_.self.public_name);
       });
}

void Membership::read_own_nodes() {
  if (nodes_.empty() || now() < next_reading_) return;
  next_reading_ = kNever;
  read_nodes(io_, nodes_, /*with_statuses=*/now() < statuses_wanted_until_,
             [this](const NodeReadings& readings) {
               readings_ = readings;
               read_at_ = now();
               next_reading_ = now() + (readings.run ? kReadingGap : Duration());
               post.release.fleet = std::max(post.release.fleet, readings.format);
               if (readings.are_members_ready) courier_->set_members_ready();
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
  const bool is_unknown = !options_.seed.empty() && seeds_.empty();
  spdlog::warn("{} ({})",
               nodes_.empty() ? "waits to join a fleet that has [join] and a writer"
                              : "the fleet has no writer in reach, so joins and edits wait",
               is_unknown ? "cannot find " + options_.seed : courier_->trouble());
}

}  // namespace duelcast
