#include "joining/machines.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <numeric>

#include "fleet/fleet_plan.h"
#include "fleet/joining/post.h"

namespace duelcast::test {
namespace {

constexpr size_t kPacketBytes = 1400;
constexpr size_t kHandshakePackets = 10;
// As the server has them.
constexpr Duration kKeptConnection = 2s;
constexpr Duration kCallLimit = 4s;
constexpr Duration kInspection = 2s;
constexpr Duration kNodesStart = 500ms;

std::string address_of(uint32_t number) {
  return fmt::format("10.{}.{}.{}", number >> 16U, number >> 8U & 255U, number & 255U);
}

std::string zone_of(size_t machine) { return {static_cast<char>('a' + machine % 3)}; }

// Large messages of one size are nearly always the same, and take long to compress.
size_t packets_for(const std::string& bytes) {
  if (bytes.size() < kPacketBytes) return 1;
  static std::map<size_t, size_t> by_size;
  size_t& packets = by_size[bytes.size() / kPacketBytes];
  if (packets == 0) packets = 1 + joining::frame_of({}, bytes).size() / kPacketBytes;
  return packets;
}

}  // namespace

FleetFile planned_file(size_t machines, size_t cell_size, size_t cells_of_a_role) {
  const std::string secret = "0123456789abcdef0123456789abcdef";
  FleetFile file{.secrets = {secret, {{secret}, {{"key1", secret}}}}, .join = Joining()};
  file.settings.mixer_threads = 1;
  std::vector<FleetMachine> list;
  list.reserve(machines);
  for (uint32_t i = 0; i < machines; ++i)
    list.push_back({fmt::format("m{}", i), address_of(i + 1), 1, cell_size > 1 ? zone_of(i) : ""});
  grow(file, {machines, machines, machines, cells_of_a_role, cells_of_a_role, cell_size});
  place_on_machines(file, list);
  return file;
}

std::vector<uint64_t> wanted_seeds(uint64_t first, uint64_t last) {
  if (const char* wanted = std::getenv("DUELCAST_SEEDS")) {
    const std::vector<std::string> range = absl::StrSplit(wanted, '-');
    first = std::stoul(range.front());
    last = std::stoul(range.back());
  }
  std::vector<uint64_t> seeds(last + 1 - first);
  std::iota(seeds.begin(), seeds.end(), first);
  return seeds;
}

// One run of a machine. What it has asked for is dropped once it has ended.
class Machines::Process : public joining::Surroundings, public std::enable_shared_from_this<Process> {
 public:
  Process(Machines& sim, Machine& machine)
      : sim_(sim),
        machine(machine),
        courier(*this, machine.self, sim.random_() | 1U,
                joining::edition_at_start(machine.disk.edition, machine.given), machine.disk.vote,
                machine.disk.claim) {}

  void tick() {
    courier.tick();
    if (courier.may_run()) running_at_ = std::min(running_at_, now() + kNodesStart);
    if (now() >= running_at_) courier.set_running({{machine.load, 1}, {0, 1}});
    if (now() >= running_at_ && !machine.members_wait) courier.set_members_ready();
    machine.refusal = courier.refusal();
    if (!machine.refusal.empty()) return sim_.crash(machine);
    if (leaving && courier.has_left())
      return courier.retire([this] { later(0us, [this] { sim_.crash(machine); }); });
    later(joining::kPeriod, [this] { tick(); });
  }

  void later(Duration delay, std::function<void()> event) {
    sim_.after(delay, [self = weak_from_this(), event = std::move(event)]() mutable {
      const std::shared_ptr<Process> process = self.lock();
      if (!process) return;
      const Duration pause = process->machine.paused_until - process->now();
      pause > 0us ? process->later(pause, std::move(event)) : event();
    });
  }

 private:
  Time now() override { return sim_.now_; }
  std::vector<std::string> seeds() override { return sim_.seeds(); }
  joining::CellsHealth inspect(const FleetFile& file, const std::set<CellNumber>& cells) override {
    blocked_ += kInspection;
    joining::CellsHealth health;
    for (const CellNumber cell : cells) health[cell] = sim_.inspect(file, cell);
    return health;
  }

  bool save(const joining::Claim& claim) override {
    if (!machine.disk_fails) machine.disk.claim = claim;
    return !machine.disk_fails;
  }

  bool save(const joining::Edition& edition) override {
    sim_.note(edition);
    if (!machine.disk_fails) machine.disk.edition = edition;
    return !machine.disk_fails;
  }

  bool save(const joining::Vote& vote) override {
    if (!machine.disk_fails) machine.disk.vote = vote;
    return !machine.disk_fails;
  }

  void work(std::function<void()> job, std::function<void()> done) override {
    job();
    later(delay() + std::exchange(blocked_, 0us) + 500us * courier.edition().pages.size(), std::move(done));
  }

  void call(const std::string& address, joining::Call call, Reply<joining::Answer> reply) override {
    auto once =
        [reply = std::make_shared<Reply<joining::Answer>>(std::move(reply))](Result<joining::Answer> answer) {
          if (*reply) std::exchange(*reply, nullptr)(std::move(answer));
        };
    if (sim_.strangers.contains(address))
      return later(delay(), [once] { once(Error{Code::unauthorized, "it has another secret"}); });
    later(kCallLimit, [once] { once(Error{Code::unavailable, "it does not answer"}); });
    const bool is_kept = now() - std::exchange(called_[address], now()) < kKeptConnection;
    machine.traffic.packets += is_kept ? 0 : kHandshakePackets;
    send(address, std::move(call),
         [=, caller = weak_from_this(), from = machine.self.address](Process& callee,
                                                                     const joining::Call& arrived) {
           callee.machine.traffic.packets += is_kept ? 0 : kHandshakePackets;
           callee.send(from, callee.courier.answer(arrived),
                       [=](Process& back, const joining::Answer& answer) {
                         if (&back == caller.lock().get()) once(answer);
                       });
         });
  }

  template <class Message, class Arrive>
  void send(const std::string& address, Message message, Arrive arrive) {
    const std::string bytes = wire::encode(message);
    if (sim_.encodes) message = wire::decode<Message>(std::string_view(bytes));
    const size_t packets = packets_for(bytes);
    machine.traffic.packets += packets;
    machine.traffic.peers.insert(address);
    const auto to = sim_.processes_.find(address);
    const bool is_lost =
        address != machine.self.address &&
        (sim_.is_cut(machine.self.address, address) || std::bernoulli_distribution(sim_.loss)(sim_.random_));
    if (to == sim_.processes_.end() || is_lost) return;
    to->second->later(delay(), [=, process = to->second.get(), message = std::move(message)] {
      process->machine.traffic.packets += packets;
      arrive(*process, message);
    });
  }

  Duration delay() { return Duration(sim_.random_() % sim_.longest_delay.count()); }

  Machines& sim_;
  Time running_at_ = kNever;
  // By the present job.
  Duration blocked_{};
  std::map<std::string, Time> called_;

 public:
  Machine& machine;
  bool leaving = false;
  // It asks for the time as it is made.
  joining::Courier courier;
};

class Machines::Command : public joining::Visitor {
 public:
  explicit Command(Machines& sim) : sim_(sim), process_(std::make_shared<Process>(sim, sim.operators_)) {
    sim_.processes_[sim_.operators_.self.address] = process_;
  }
  ~Command() override { sim_.processes_.erase(sim_.operators_.self.address); }

 private:
  joining::Surroundings& world() override { return *process_; }
  void run_until(const std::function<bool()>& done) override {
    while (!done()) sim_.run_for(1ms);
  }
  void rest(Duration span) override { sim_.run_for(span); }
  WallMs wall_ms() override { return sim_.wall_ms(); }
  uint64_t random() override { return sim_.random_(); }

  Machines& sim_;
  std::shared_ptr<Process> process_;
};

joining::Visit Machines::visit(const FleetFile& copy) {
  return {std::make_unique<Command>(*this), copy, "fleet.toml"};
}

Machines::Machines(const FleetFile& file, uint64_t seed)
    : is_cut([](const std::string&, const std::string&) { return false; }),
      seeds([this] {
        std::vector<std::string> addresses;
        for (const Machine& machine : machines_) {
          if (machine.self.lasting && machine.courier != nullptr) addresses.push_back(machine.self.address);
        }
        return addresses;
      }),
      on_edition([](const joining::Edition&, const joining::Edition&) {}),
      random_(seed),
      first_(joining::Edition::given(file, "fleet.toml")),
      addresses_(first_.pages.size()) {
  spdlog::set_level(spdlog::level::err);
  for (const NodeEntry& node : file.nodes) seated_[node.member.name] = {node.machine, kLongAgo};
  for (const auto& page : first_.pages) {
    machines_.push_back({{.name = page->name,
                          .address = page->address,
                          .zone = page->zone,
                          .region = page->region,
                          .lasting = page->has_members}});
  }
  (*this)[first_.keepers.front().name].disk.edition = first_;
  for (Machine& machine : machines_) start(machine);
}

Machines::~Machines() = default;

Machines::Machine& Machines::add(const std::string& name, bool lasting) {
  const std::string zone = first_.pages.front()->zone.empty() ? "" : zone_of(machines_.size());
  return machines_.emplace_back(Machine{{.name = name,
                                         .address = new_address(),
                                         .zone = zone,
                                         .region = first_.pages.front()->region,
                                         .cores = 4,
                                         .lasting = lasting}});
}

std::string Machines::new_address() { return address_of(++addresses_); }

void Machines::start(Machine& machine) {
  if (machine.courier != nullptr) return;
  const auto process = processes_[machine.self.address] = std::make_shared<Process>(*this, machine);
  machine.courier = &process->courier;
  process->later(Duration(random_() % joining::kPeriod.count()),
                 [process = process.get()] { process->tick(); });
}

void Machines::crash(Machine& machine) {
  if (std::exchange(machine.courier, nullptr) != nullptr) processes_.erase(machine.self.address);
}

void Machines::leave(Machine& machine) {
  processes_.at(machine.self.address)->leaving = true;
  machine.courier->leave();
}

Machines::Machine& Machines::operator[](const std::string& name) {
  return *std::ranges::find(machines_, name, [](const Machine& machine) { return machine.self.name; });
}

std::optional<MachineState> Machines::state_of(const std::string& name) const {
  const joining::Page* page = newest_.find(name);
  return page != nullptr && page->entry.number != 0 ? std::optional(page->entry.state) : std::nullopt;
}

bool Machines::is_settled() const {
  return std::ranges::all_of(machines_, [this](const Machine& machine) {
    if (machine.courier == nullptr) return true;
    const joining::Seat* seat = newest_.seat_of(machine.self.name);
    return machine.courier->edition().stamp == newest_.stamp && machine.courier->own_page() != nullptr &&
           state_of(machine.self.name) == MachineState::serving &&
           (seat == nullptr || seat->life == machine.courier->life());
  });
}

void Machines::after(Duration delay, std::function<void()> event) {
  events_.emplace(now_ + delay, std::move(event));
}

void Machines::run_for(Duration span) {
  const Time end = now_ + span;
  while (!events_.empty() && events_.begin()->first <= end) {
    const auto event = events_.extract(events_.begin());
    now_ = event.key();
    event.mapped()();
  }
  now_ = end;
}

std::optional<Duration> Machines::run_until(const std::function<bool()>& done, Duration limit) {
  const Time start = now_;
  while (!done()) {
    if (now_ - start >= limit) return std::nullopt;
    run_for(100ms);
  }
  return now_ - start;
}

void Machines::note(const joining::Edition& edition) {
  if (hashes_.emplace(edition.stamp.count, edition.stamp.hash).first->second != edition.stamp.hash)
    forks.insert(edition.stamp.count);
  if (edition.stamp <= newest_.stamp) return;
  for (const auto& page : edition.pages) {
    if (!page->has_members || newest_.find(page->name) == &*page) continue;
    for (const NodeEntry& node : edition.file_of(*page).nodes) {
      if (seated_[node.member.name].first != node.machine) seated_[node.member.name] = {node.machine, now_};
    }
  }
  on_edition(std::exchange(newest_, edition), edition);
}

joining::CellHealth Machines::inspect(const FleetFile& file, CellNumber cell) {
  joining::CellHealth health;
  size_t size = 0;
  for (const NodeEntry& node : file.nodes) {
    if (node.member.cell != cell) continue;
    ++size;
    const auto& [machine, since] = seated_.at(node.member.name);
    if (machine != node.machine || !processes_.contains(node.address)) continue;
    health.running.insert(node.member.name);
    if (now_ - since >= kCatchUp) health.caught_up.insert(node.member.name);
  }
  if (2 * health.caught_up.size() <= size) health.caught_up.clear();
  return health;
}

}  // namespace duelcast::test
