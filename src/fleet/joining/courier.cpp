#include "fleet/joining/courier.h"

#include <absl/strings/match.h>
#include <fmt/format.h>

#include "fleet/joining/tree.h"

namespace duelcast::joining {
namespace {

// More than the way up the tallest tree has.
constexpr uint8_t kMostHops = 6;
// For a parent's answer. A first call to another region takes most of it.
constexpr Duration kPatience = 2 * kPeriod;
// Between tries of the first parent, while another stands in.
constexpr Duration kRareCallGap = 10s;
// It leaves time for the nodes to drain within the service's limit.
constexpr Duration kLongestLeave = 20s;
// For a look-up of the seeds, and then a first call.
constexpr Duration kLongestAsking = kPeriod + kPatience;
// Listed machines in each period of that.
constexpr size_t kListedAsked = 8;

// The folder that has the name, if the file says.
std::optional<uint64_t> folder_on(const Edition& edition, const Page& page) {
  const std::optional<Asked> asked = edition.asked_by(page);
  return asked ? std::optional(asked->folder) : std::nullopt;
}

}  // namespace

Courier::Courier(Surroundings& world, Wish self, Life life, Edition edition, Vote vote, Claim claim)
    : world_(world),
      wish_(std::move(self)),
      exchange_(world, {wish_.name, wish_.address}, life, std::move(edition)),
      vote_(std::move(vote)),
      claim_(claim.name == wish_.name ? std::move(claim) : Claim()) {
  wish_.folder = folder_ = claim_.folder != 0 ? claim_.folder : life;
  keeper_.on_answer = [this](const Answer& answer) {
    if (answer.handover) take_over(*answer.handover);
  };
  exchange_.on_edition = [this](const Edition& before) { take_edition(before); };
  if (const Page* page = own_page()) {
    known_at_ = kLongAgo;
    if (page->has_members) asks_until_ = world_.now() + kLongestAsking;
  }
  // Newcomers fetch whole editions, so each begins at another seed.
  parent_ = static_cast<uint32_t>(life >> 1U);
  if (exchange_.edition().exists()) take_edition({});
}

void Courier::take_edition(const Edition& before) {
  const Time spread = world_.now() + spreading_time(edition());
  const Page* page = own_page();
  if (page != nullptr) known_at_ = std::min(known_at_, spread);
  if (page == nullptr && is_asking()) known_at_ = kNever;
  const bool is_leaving = page == nullptr || page->entry.state == MachineState::leaving;
  known_as_leaving_at_ = is_leaving ? std::min(known_as_leaving_at_, spread) : kNever;
  if (std::string why = why_refused(edition(), wish_); !why.empty()) refusal_ = std::move(why);
  if (std::string why = why_replaced(); !why.empty()) refusal_ = std::move(why);
  keep_claim();
  keeper_.on_edition(before);

  std::vector<Peer> parents = parents_of(edition(), wish_.name);
  const bool has_same_first = !parents_.empty() && parents.front() == parents_.front();
  const auto kept = parent_ < parents_.size() ? std::ranges::find(parents, parents_[parent_]) : parents.end();
  parent_ = has_same_first && kept != parents.end() ? kept - parents.begin() : 0;
  parents_ = std::move(parents);
  parent_until_ = world_.now() + kPatience;
  on_news();
}

// A name never returns to a folder that has lost it, whose members the logs would keep out for good.
std::string Courier::why_replaced() const {
  const Page* page = edition().find(wish_.name);
  if (claim_.folder == 0 || page == nullptr || page->address == wish_.address ||
      page->address == claim_.address)
    return "";
  const std::optional<uint64_t> holder = folder_on(edition(), *page);
  // Before version 3, only a carry shows it.
  const bool is_carried =
      page->entry.number == 0 && edition().format() < 12 && absl::StrContains(page->text, "\ncarry = ");
  const bool is_anothers = holder && *holder != claim_.folder && *holder != claim_.predecessor;
  if (!is_carried && (!is_anothers || (!page->has_members && !page->entry.planned))) return "";
  return fmt::format(
      "the name {} is in use by the machine at {}, which has replaced this one. Stop this one's service, or "
      "give it another name. If that machine is gone for good, delete fleet.live/fleet.claim in this one's "
      "data",
      page->name, page->address);
}

// At the listed address it is the listed machine on any disk, as it is to the logs. So it takes the page's
// folder for its own: its backups then stay valid, and a carried copy differs from its original. From another
// address it succeeds that folder, but only once its members have their cells' data.
void Courier::keep_claim() {
  const Page* page = edition().find(wish_.name);
  if (page == nullptr || !refusal_.empty()) return;
  const bool is_own = page->address == wish_.address;
  if (const std::pair seen(page->text, edition().format()); std::exchange(judged_, seen) != seen) {
    const uint64_t holder = folder_on(edition(), *page).value_or(folder_);
    if (holder != folder_ && holder != predecessor_) {
      predecessor_ = is_own ? claim_.folder : holder;
      if (is_own) folder_ = holder;
    }
    wish_.folder = holder == predecessor_ && page->has_members && !has_data_ ? holder : folder_;
    has_options_ = wish_.has_options_in(edition());
  }
  const Claim claim{wish_.name, folder_, predecessor_, is_own ? wish_.address : claim_.address};
  const bool has_one = predecessor_ != 0 || (is_own && page->entry.number != 0);
  if (has_one && claim != claim_ && world_.save(claim)) claim_ = claim;
}

void Courier::set_members_ready() {
  if (std::exchange(has_data_, true)) return;
  judged_ = {};
  keep_claim();
}

// Its cells may have gone on elsewhere, on images of their disks, which pass for the originals. So a machine
// that restarts with members neither runs them nor writes before it has looked for a later edition.
void Courier::ask_around() {
  std::set<std::string> addresses;
  for (std::string& seed : world_.seeds()) addresses.insert(std::move(seed));
  for (const Peer& parent : parents_) addresses.insert(parent.address);
  for (size_t turn = 0; turn < kListedAsked; ++turn) {
    const uint64_t place = mix64(life(), world_.now().time_since_epoch().count()) + turn;
    addresses.insert(edition().pages[place % edition().pages.size()]->address);
  }
  addresses.erase(wish_.address);
  for (const std::string& address : addresses) {
    exchange_.call({"", address}, {}, [this](const Result<Answer>& answer) {
      if (answer && answer->handover) take_over(*answer->handover);
      if (!is_asking() || !answer || !answer->from.has_writer()) return;
      asks_until_ = kLongAgo;
      on_news();
    });
  }
}

const Page* Courier::own_page() const {
  const Page* page = edition().find(wish_.name);
  return page != nullptr && page->address == wish_.address ? page : nullptr;
}

void Courier::set_running(const Load& load) {
  load_ = load;
  if (wish_.state != MachineState::joining) return;
  wish_.state = MachineState::serving;
  next_wish_ = kLongAgo;
}

void Courier::set_public_address(std::string address) {
  wish_.public_address = std::move(address);
  has_options_ = wish_.has_options_in(edition());
}

void Courier::leave() {
  wish_.state = MachineState::leaving;
  next_wish_ = kLongAgo;
  leaves_by_ = std::min(leaves_by_, world_.now() + kLongestLeave);
}

void Courier::retire(std::function<void()> done) {
  is_retired_ = true;
  const std::optional<Peer> holder = keeper_.any_other();
  if (!holder || !exchange_.is_saved()) return done();
  const Handover handover{life(), edition().stamp, hash64(wire::encode(vote_))};
  exchange_.call(*holder, {.handover = handover},
                 [done = std::move(done)](const Result<Answer>&) { done(); });
}

void Courier::hold_or_give(const Call& call, Answer& answer) {
  const Card& caller = call.from;
  if (call.handover) handovers_[caller.peer.name] = {*call.handover, 0};
  const auto held = handovers_.find(caller.peer.name);
  if (held == handovers_.end()) return;
  auto& [handover, heir] = held->second;
  if (heir == 0 && caller.life != handover.life) heir = caller.life;
  if (caller.life == heir) answer.handover = handover;
}

void Courier::take_over(const Handover& handover) {
  const Seat* seat = edition().seat_of(wish_.name);
  if (!is_retired_ && seat != nullptr && seat->life == handover.life && edition().stamp >= handover.edition &&
      hash64(wire::encode(vote_)) == handover.vote_hash)
    exchange_.go_on_as(handover.life);
}

bool Courier::has_left() const {
  const Time now = world_.now();
  if (known_as_leaving_at_ != kNever) return now >= known_as_leaving_at_ || !may_run();
  return !has_writer() || now >= leaves_by_;
}

bool Courier::is_returning() const {
  const Page* page = own_page();
  return page != nullptr && wish_.state != MachineState::leaving &&
         (page->entry.state >= MachineState::leaving || wish_.state == MachineState::joining);
}

std::map<std::string, double> Courier::use() const {
  if (!has_writer()) return {};
  return keeper_.has_seat() ? keeper_.use() : use_;
}

void Courier::tick() {
  if (is_retired_) return;
  if (is_asking()) {
    ask_around();
  } else if (keeper_.has_seat()) {
    keeper_.tick(take_report());
    trouble_ = "too few machines of the first stage cell answer";
  } else {
    call_parent();
  }
  check_name();
}

Answer Courier::answer(const Call& call) {
  Answer answer = exchange_.answer(call);
  if (!call.to.empty() && call.to != wish_.name) return answer;
  if (call.proposal && !is_retired_) answer.vote = cast_vote(exchange_, vote_, call);
  hold_or_give(call, answer);
  answer.use = use();
  if (keeper_.meet(call.from, call.report)) return answer;
  from_below_.heard.add(call.report.heard);
  for (const auto& [region, load] : call.report.loads) from_below_.loads[region].add(load);
  for (const Wish& wish : call.report.wishes) {
    if (wish.hops < kMostHops) ++from_below_.wishes.emplace_back(wish).hops;
  }
  return answer;
}

// One that is lost on its way is made up for by the next.
Report Courier::take_report() {
  Report report = std::exchange(from_below_, {});
  if (const Page* page = own_page()) {
    report.heard.add(page->entry.number);
    if (page->entry.state == MachineState::serving) report.loads[page->region].add(load_);
  }
  // Only a current edition shows whether the name is still this folder's.
  const bool may_wish = own_page() != nullptr || edition().find(wish_.name) == nullptr || has_writer();
  const bool is_met = wish_.has_place_in(edition()) && (has_options_ || own_page() == nullptr);
  if (edition().exists() && refusal_.empty() && world_.now() >= next_wish_ && may_wish && !is_met) {
    report.wishes.push_back(wish_);
    next_wish_ = world_.now() + wish_gap(edition());
  }
  return report;
}

// It stays with a parent that has word of a writer, and otherwise tries the next in each period.
void Courier::call_parent() {
  const Time now = world_.now();
  std::vector<Peer> peers = parents_;
  for (std::string& seed : world_.seeds()) {
    if (seed != wish_.address) peers.push_back({"", std::move(seed)});
  }
  if (peers.empty() || fetching_ > 0) return;
  if (now > parent_until_) ++parent_;
  parent_ %= peers.size();
  const bool tries_first = now >= next_try_of_first_ && has_writer();
  if (tries_first) next_try_of_first_ = now + kRareCallGap;
  const Peer peer = peers[tries_first ? 0 : parent_];
  const size_t fetches = edition().exists() ? 0 : 1;
  fetching_ += fetches;
  exchange_.call(peer, {.report = take_report()}, [=, this](const Result<Answer>& answer) {
    fetching_ -= fetches;
    hear_from(peer, now, answer);
  });
}

void Courier::hear_from(const Peer& peer, Time asked, const Result<Answer>& answer) {
  if (!answer) {
    trouble_ = fmt::format("{}: {}", peer.address, answer.error().message);
    if (edition().exists()) return;
    // Another fleet's machine may have got that address, so it gives up only once it has tried all.
    const Code code = answer.error().code;
    if (code == Code::unauthorized || code == Code::unsupported) turned_away_ = trouble_;
    tried_.insert(peer.address);
    const auto is_tried = [this](const std::string& seed) {
      return seed == wish_.address || tried_.contains(seed);
    };
    if (std::ranges::all_of(world_.seeds(), is_tried)) refusal_ = turned_away_;
    return;
  }
  if (!answer->from.has_writer()) {
    trouble_ = fmt::format("{} has no word of a writer", peer.address);
    return;
  }
  // From when it asked, so that word which goes round in a circle grows old.
  exchange_.note_writer(asked - 1ms * answer->from.writer_age_ms);
  use_ = answer->use;
  const size_t place = std::ranges::find(parents_, peer) - parents_.begin();
  if (place == parents_.size() && !peer.name.empty()) return;
  if (place < parents_.size() && (place <= parent_ || world_.now() > parent_until_)) parent_ = place;
  if (place == parent_ || parent_ >= parents_.size()) parent_until_ = world_.now() + kPatience;
}

void Courier::check_name() {
  const Page* page = edition().find(wish_.name);
  if (page == nullptr || page->address == wish_.address || !refusal_.empty()) return;
  const Peer listed{page->name, page->address};
  exchange_.call(listed, {}, [this, listed](const Result<Answer>& answer) {
    if (answer && own_page() == nullptr && answer->from.life != exchange_.life())
      refusal_ = fmt::format("the name {} is in use by the machine at {}", listed.name, listed.address);
  });
}

}  // namespace duelcast::joining
