#include "load/site.h"

#include <fmt/format.h>
#include <fmt/ostream.h>
#include <spdlog/spdlog.h>
#include <sys/wait.h>

#include <fstream>

#include "base/wire.h"
#include "check/packing.h"
#include "load/interfaces.h"
#include "load/slow_ends.h"

namespace duelcast::load {
namespace {

namespace fs = std::filesystem;

// The victims of a `slow` keep this much.
constexpr double kFewestCores = 0.1;

}  // namespace

Site::Site(const Scenario& scenario, const RunOptions& options)
    : scenario_(scenario), options_(options), plan_(plan_battles(scenario)) {
  for (const NodeEntry& node : options.fleet.nodes) {
    if (options.local() || node.machine == options.machine) nodes_.push_back(node.member.name);
  }
  if (scenario.has_regions()) ocean_.emplace(scenario);
  timeline_.keep_up();
}

uint64_t Site::digest() const {
  std::string agreed =
      wire::encode(scenario_.hash, scenario_.media.segment_ms, scenario_.picture_first, scenario_.plain,
                   options_.running, options_.roster, std::string_view(DUELCAST_VERSION));
  return std::hash<std::string>()(agreed + options_.fleet.digest());
}

Answer Site::obey(const Order& order) {
  Answer answer{.machine = {options_.local() ? "local" : options_.machine}};
  if (machine_meter_) answer.machine.seconds = machine_meter_->take_seconds();
  try {
    std::visit([&](const auto& kind) { take(kind, answer); }, order);
  } catch (const std::exception& error) {
    answer.error = error.what();
  }
  return answer;
}

void Site::idle(Duration span) {
  timeline_.keep_up();
  if (stop_.wait(std::max(span, Duration::zero()))) throw Interrupted();
}

void Site::clear() {
  machine_meter_.reset();
  hiccups_.reset();
  dock_.reset();
  parts_.clear();
  throttles_.clear();
  cluster_.reset();
  firewall_.reset();
  if (ocean_) ocean_->stop();
}

void Site::take(const order::Clear& /*order*/, Answer& answer) {
  timeline_.finish(RunPhase::meet);
  timeline_.begin_again();
  clear();
  answer.parts = PartsState{Progress::starting};
}

void Site::take(const order::StartNodes& /*order*/, Answer& /*answer*/) {
  if (scenario_.has_hiccups()) hiccups_.emplace(scenario_, options_.fleet, interface());
  if (ocean_) ocean_->start();
  remove(notices());
  if (options_.running || nodes_.empty()) return;
  if (std::ranges::any_of(scenario_.events,
                          [](const Event& event) { return event.is_fault() && event.needs_firewall(); })) {
    firewall_.emplace(options_.fleet, options_.machine);
  }
  for (const std::string& name : nodes_) remove_all(options_.folder / name);
  cluster_.emplace(LocalCluster::Options{.folder = options_.folder,
                                         .fleet = options_.fleet_path,
                                         .only = nodes_,
                                         .own_groups = firewall_ && !options_.local()});
}

void Site::take(const order::AwaitNodes& /*order*/, Answer& /*answer*/) {
  if (cluster_) cluster_->wait_until_ready();
  meter_.emplace(options_.fleet, nodes_,
                 [this](const std::string& name) { return cluster_ ? cluster_->pid(name) : 0; });
  timeline_.finish(RunPhase::start_nodes);
}

void Site::take(const order::StartParts& order, Answer& /*answer*/) {
  const FleetFile& fleet = options_.fleet;
  // Only now is the first node known to be up.
  if (!options_.local()) clock_offset_ = measure_clock_offset(fleet);
  ids_.emplace(*fleet.fleet(), plan_, order.key, order.epochs);
  const std::vector<std::string> roster = options_.local()
                                              ? std::vector<std::string>(options_.parts)
                                              : plan_roster(scenario_, fleet, *ids_, options_.roster);
  const Territory territory(scenario_, plan_, fleet, *ids_, roster.size());
  docket_ = {identity_of(scenario_, fleet, territory), plan_, ids_->all()};
  for (BattleNumber battle = 0; battle < plan_.size(); ++battle)
    docket_.home_edges.push_back(territory.home_edge(battle));
  replace_file(notices(), "");
  std::vector<std::string> far_docks = docks();
  std::string own_dock;
  std::map<uint32_t, std::string> docked;
  for (uint32_t edge = 0; const NodeEntry& node : fleet.nodes) {
    if (node.member.role != Role::edge || far_docks.empty()) continue;
    if (node.machine == options_.machine) {
      docked[edge] = fleet.edge_urls()[edge];
      own_dock = std::exchange(far_docks[edge], {});
    }
    ++edge;
  }
  // The parts are forked.
  if (ocean_) ocean_->stop();
  for (uint32_t part = 0; part < roster.size(); ++part) {
    if (roster[part] != options_.machine) continue;
    parts_.emplace_back(scenario_, fleet,
                        PartOptions{.share = {territory, part},
                                    .ids = *ids_,
                                    .machine = options_.machine,
                                    .ca = options_.ca,
                                    .notices = notices(),
                                    .clock_offset = clock_offset_,
                                    .docks = far_docks,
                                    .roads = roads(roster),
                                    .one_setup = options_.one_setup},
                        options_.folder);
  }
  if (ocean_) ocean_->start();
  if (!docked.empty()) dock_.emplace(own_dock, docked);
  machine_meter_.emplace(
      fleet, MachineMeter::Options{.interface = interface(),
                                   .nodes = options_.local() ? std::vector<std::string>() : nodes_,
                                   .clock_offset = clock_offset_,
                                   .totals = [this] { return parts_totals(); },
                                   .file = options_.folder / kSecondsFile,
                                   .watch_packets = options_.watch_packets});
  meter_processes();
}

void Site::meter_processes() {
  std::map<std::string, pid_t> processes;
  for (const std::string& name : cluster_ ? nodes_ : std::vector<std::string>())
    processes[name] = cluster_->pid(name);
  for (const PartProcess& part : parts_) processes[fmt::format("part{}", part.number())] = part.pid();
  machine_meter_->follow(std::move(processes));
}

// By edge. There are none where viewers must meet the network themselves.
std::vector<std::string> Site::docks() const {
  if (options_.local() || options_.roster.across || options_.fleet.client_tls || scenario_.has_hiccups())
    return {};
  std::vector<std::string> urls;
  for (const NodeEntry& node : options_.fleet.nodes) {
    if (node.member.role != Role::edge) continue;
    const boost::asio::ip::tcp::endpoint dock(boost::asio::ip::make_address(node.address), options_.port + 1);
    urls.push_back(fmt::format("http://{}", fmt::streamed(dock)));
  }
  return urls;
}

// A part whose machine has no known address listens nowhere, and nobody goes to it.
std::vector<boost::asio::ip::tcp::endpoint> Site::roads(const std::vector<std::string>& roster) const {
  if (options_.local() || options_.roster.across || scenario_.has_hiccups() || scenario_.has_phones())
    return {};
  std::vector<boost::asio::ip::tcp::endpoint> parts;
  std::map<std::string, uint16_t> ports_taken;
  for (const NodeEntry& node : options_.fleet.nodes) {
    if (node.member.role != Role::edge) continue;
    const std::string& player = roster[parts.size()];
    const auto known = options_.roster.addresses.find(player);
    if (player != node.machine && known == options_.roster.addresses.end()) {
      parts.emplace_back();
      continue;
    }
    const std::string& address = player == node.machine ? node.address : known->second;
    parts.emplace_back(boost::asio::ip::make_address(address), options_.port + 2 + ports_taken[address]++);
  }
  return parts;
}

Reading Site::parts_totals() {
  Reading totals;
  if (dock_) totals["generator_cores"] = dock_->cpu_s();
  for (PartProcess& part : parts_) {
    totals["generator_cores"] += part.board().cpu_s;
    totals["pictures"] += static_cast<double>(part.board().pictures);
    totals["actions"] += static_cast<double>(part.board().actions);
    totals["late_actions"] += static_cast<double>(part.board().late_actions);
  }
  return totals;
}

std::string Site::interface() const {
  if (options_.local()) return "lo";
  const FleetFile& fleet = options_.fleet;
  return interface_towards(nodes_.empty() ? fleet.nodes.front().address : fleet.node(nodes_.front()).address);
}

void Site::take(const order::Look& /*order*/, Answer& answer) {
  if (ocean_) meter_->keep_up_with_crossings(healthy());
  PartsState all;
  for (PartProcess& part : parts_) {
    const PartBoard& board = part.board();
    all.add({part.progress(options_.patience()), board.preparing_s, board.departures, board.welcomes});
  }
  answer.parts = all;
  if (all.progress >= Progress::prepared) timeline_.finish(RunPhase::seat);
  if (docket_.run.start_ms == 0) return;
  if (all.progress >= Progress::seated) timeline_.finish(RunPhase::seat_timed);
  // A machine without parts has always finished.
  if (!timeline_.ends.contains(RunPhase::play)) return;
  if (all.progress >= Progress::resting) timeline_.finish(RunPhase::settle);
  if (all.progress >= Progress::finished) timeline_.finish(RunPhase::pack);
}

void Site::take(const order::SetZero& order, Answer& /*answer*/) {
  for (PartProcess& part : parts_) part.board().zero_ms = order.wall_ms;
  docket_.run.start_ms = order.wall_ms;
  if (hiccups_)
    hiccups_->start(client::steady_now() + 1ms * static_cast<int64_t>(order.wall_ms - wall_now()));
}

void Site::take(const order::CopyDisks& /*order*/, Answer& /*answer*/) {
  for (const std::string& name : nodes_) {
    if (!exists(cluster_->data_folder(name))) continue;
    cluster_->pause(name);
    siginfo_t stopped{};
    waitid(P_PID, cluster_->pid(name), &stopped, WSTOPPED | WEXITED | WNOWAIT);
    remove_all(old_disk(name));
    fs::copy(cluster_->data_folder(name), old_disk(name), fs::copy_options::recursive);
    cluster_->pause(name, false);
  }
}

void Site::take(const order::Tell& order, Answer& /*answer*/) { append_line(notices(), order.line); }

void Site::take(const order::Sample& order, Answer& /*answer*/) { meter_->sample(own(order.nodes)); }

void Site::take(const order::Meter& order, Answer& /*answer*/) {
  timeline_.finish(order.running ? RunPhase::lead_in : RunPhase::play);
  meter_->sample(healthy());
  meter_->set_running(order.running);
}

void Site::take(const order::Survey& order, Answer& answer) {
  std::vector<std::string> names = healthy();
  std::erase_if(names, [&](const std::string& name) {
    return std::ranges::count(order.roles, options_.fleet.node(name).member.role) == 0 &&
           std::ranges::count(order.nodes, name) == 0;
  });
  std::vector<BattleId> battles;
  for (Rank rank = 1; rank <= scenario_.battles.count; ++rank) {
    battles.push_back(ids_->of(battle_at(plan_, rank, 1ms * order.at_ms)));
  }
  answer.loads = survey(options_.fleet, names, battles);
}

void Site::take(const order::Weigh& order, Answer& /*answer*/) {
  Weights& weights = weights_[order.event] = {client::steady_now()};
  for (const std::string& name : healthy())
    weights.cpu_s[cluster_->pid(name)] = cpu_s_of(cluster_->pid(name));
}

void Site::take(const order::Slow& order, Answer& /*answer*/) {
  throttles_.erase(order.event);
  for (const std::vector<std::string>& group : order.groups) {
    Weights& before = weights_.at(order.event);
    std::map<std::string, pid_t> processes;
    double used_s = 0;
    for (const std::string& name : own(group)) {
      const pid_t pid = processes[name] = cluster_->pid(name);
      if (pid == 0) throw std::runtime_error(name + " does not run");
      used_s += cpu_s_of(pid) - before.cpu_s[pid];
    }
    if (processes.empty()) continue;
    const double used = used_s / to_seconds(client::steady_now() - before.at);
    const Event& event = scenario_.events.at(order.event);
    const double cores = event.cores > 0 ? event.cores : std::max(kFewestCores, event.ratio * used);
    spdlog::info("{} used {:.2f} cores, and now get {:.2f}", fmt::join(own(group), ", "), used, cores);
    throttles_[order.event].emplace_back(processes, cores);
  }
}

void Site::take(const order::Change& order, Answer& /*answer*/) {
  for (auto& [event, throttles] : throttles_) {
    for (Throttle& throttle : throttles) {
      for (const std::string& name : order.pause) throttle.release(name);
      for (const std::string& name : order.kill) throttle.release(name);
    }
  }
  failed_ = order.failed;
  const bool edges_failed = std::ranges::none_of(healthy(), [this](const std::string& name) {
    return options_.fleet.node(name).member.role == Role::edge;
  });
  for (PartProcess& part : parts_) part.board().own_edges_failed = edges_failed;
  if (firewall_) firewall_->cut(order.cuts);
  // Killing waits for each process in turn, so all are stopped first.
  for (const std::string& name : own(order.pause)) cluster_->pause(name);
  for (const std::string& name : own(order.kill)) cluster_->pause(name);
  for (const std::string& name : own(order.kill)) {
    cluster_->kill(name);
    meter_->forget(name);
  }
  for (const auto& [name, disk] : order.start) {
    if (!own({name}).empty()) replace_disk(name, disk);
  }
  for (const auto& [name, disk] : order.start) {
    if (!own({name}).empty()) cluster_->start(name);
  }
  meter_processes();
  for (const std::string& name : own(order.resume)) cluster_->pause(name, false);
}

void Site::take(const order::Dismiss& /*order*/, Answer& /*answer*/) {
  for (PartProcess& part : parts_) part.board().dismissed = true;
}

void Site::take(const order::Finish& /*order*/, Answer& answer) {
  meter_->sample(healthy());
  answer.usage = meter_->usage();
  if (ocean_) answer.usage.late_packets = ocean_->late_packets();
  note_dead_nodes(answer);
  for (const std::string& failure : hiccups_ ? hiccups_->failures() : std::vector<std::string>())
    answer.failures.push_back(answer.machine.name + ": " + failure);
  if (dock_ && dock_->lacked_descriptors())
    answer.failures.push_back(answer.machine.name + ": the dock ran out of descriptors");
  for (PartProcess& part : parts_) {
    if (part.board().lacked_descriptors)
      answer.failures.push_back(answer.machine.name + ": a part ran out of descriptors");
    if (part.board().was_stuck) answer.failures.push_back(answer.machine.name + ": a part's setup was stuck");
  }
  // The verdict gets the machine's cores and its link. A node that is paused logs no lost links.
  machine_meter_.reset();
  throttles_.clear();
  for (const std::string& name : cluster_ ? nodes_ : std::vector<std::string>()) cluster_->pause(name);
  for (const PartProcess& part : parts_) {
    juror_.add(PartRecord::unpack(part.record()));
    idle();
  }
  if (!options_.local()) {
    post_.emplace(options_.machine, options_.fleet.secrets.node + std::to_string(docket_.run.start_ms),
                  docket_.judges().contains(options_.machine) ? std::optional(post_of(options_.machine))
                                                              : std::nullopt);
  }
  timeline_.finish(RunPhase::merge);
}

// The machines have met by then, so that port is free.
Post::Endpoint Site::post_of(const std::string& machine) const {
  const auto node = std::ranges::find(options_.fleet.nodes, machine, &NodeEntry::machine);
  return {boost::asio::ip::make_address(node->address), options_.port};
}

void Site::take(const order::Trade& /*order*/, Answer& answer) {
  if (post_) {
    std::vector<std::pair<Post::Endpoint, std::string>> parcels;
    for (auto& [judge, parcel] : juror_.deal()) {
      answer.traded_bytes += parcel.size();
      parcels.emplace_back(post_of(judge), std::move(parcel));
    }
    std::set<std::string> senders;
    if (docket_.judges().contains(options_.machine)) senders = options_.machines();
    senders.erase(options_.machine);
    juror_.receive(post_->trade(parcels, senders, options_.patience(), [this] { idle(); }));
  }
  answer.packed = check::encode_record(juror_.common());
  timeline_.finish(RunPhase::trade);
}

void Site::take(const order::Judge& order, Answer& answer) {
  replace_file(options_.folder / "faults.jsonl", fmt::to_string(fmt::join(order.notices, "")));
  std::vector<Notice> notices;
  std::ranges::transform(order.notices, std::back_inserter(notices), notice_of);
  Judgement judgement = juror_.judge(check::decode_record(order.common), notices);
  for (const std::string& name : nodes_) {
    if (options_.fleet.node(name).member.role != Role::stage) continue;
    std::ifstream log(options_.folder / (name + ".log"));
    read_late_closes(log, name, judgement.late_closes);
  }
  answer.packed = judgement.pack();
  timeline_.finish(RunPhase::judge);
  answer.timeline = timeline_.shifted(clock_offset_);
}

void Site::take(const order::Abandon& /*order*/, Answer& answer) {
  note_dead_nodes(answer);
  clear();
}

void Site::note_dead_nodes(Answer& answer) {
  for (const std::string& name : healthy()) {
    if (cluster_ && cluster_->pid(name) == 0)
      answer.failures.push_back(name + " died by itself: --data keeps its log");
  }
}

std::vector<std::string> Site::own(std::vector<std::string> names) const {
  std::erase_if(names, [this](const std::string& name) { return std::ranges::count(nodes_, name) == 0; });
  return names;
}

std::vector<std::string> Site::healthy() const {
  std::vector<std::string> names = nodes_;
  std::erase_if(names, [this](const std::string& name) { return std::ranges::count(failed_, name) > 0; });
  return names;
}

fs::path Site::old_disk(const std::string& name) const { return cluster_->data_folder(name) += ".old"; }

void Site::replace_disk(const std::string& name, Event::Disk disk) {
  const fs::path folder = cluster_->data_folder(name);
  if (disk == Event::Disk::intact || !exists(folder)) return;
  remove_all(folder);
  if (disk == Event::Disk::old) fs::copy(old_disk(name), folder, fs::copy_options::recursive);
}

}  // namespace duelcast::load
