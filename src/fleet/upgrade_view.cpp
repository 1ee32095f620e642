#include "fleet/upgrade_view.h"

#include <fmt/format.h>

#include <boost/json.hpp>
#include <cstring>

#include "fleet/admin_client.h"

namespace duelcast {

UpgradeView::UpgradeView(const FleetFile& file, const boost::json::array& reports) {
  // A node that does not answer has no format.
  const auto format_in = [](const boost::json::value& report, const char* key) {
    const boost::json::value* format = report.as_object().if_contains(key);
    return format != nullptr ? format->to_number<Format>() : Format{0};
  };
  for (size_t i = 0; i < reports.size(); ++i) {
    const boost::json::value* version = reports[i].as_object().if_contains("version");
    if (version != nullptr && strverscmp(version->as_string().c_str(), newest_version_.c_str()) > 0)
      newest_version_ = version->as_string().c_str();
    newest_format_ = std::max(newest_format_, format_in(reports[i], "newest_format"));
    highest_format_ = std::max(highest_format_, format_in(reports[i], "format"));
    if (file.nodes[i].member.cell != 0) format_ = std::max(format_, format_in(reports[i], "format"));
  }
  const std::string digest = file.digest();
  for (size_t i = 0; i < reports.size(); ++i) {
    const NodeEntry& node = file.nodes[i];
    const std::string& machine = node.machine_or_address();
    const boost::json::value* version = reports[i].as_object().if_contains("version");
    // Some machine is always coming or going. One that returns with an earlier release is refused.
    if (version == nullptr && file.join && file.may_be_down(node)) continue;
    machines_[machine].insert(node.member.name);
    if (version == nullptr) {
      silent_.insert(machine);
      continue;
    }
    if (has_another_file(reports[i], digest)) on_other_file_.insert(machine);
    can_compare_files_ |= *version == DUELCAST_VERSION;
    if (format_in(reports[i], "newest_format") < newest_format_) unable_.insert(machine);
    if (version->as_string() != newest_version_ || unable_.contains(machine)) earlier_.insert(machine);
  }
}

// Once one member has the format, there is no way back, and the others learn it as they return.
std::string UpgradeView::obstacle() const {
  if (!newest_version_.empty() && newest_format_ < kFormat)
    return fmt::format("no node runs this release yet: the newest has {}", newest_version_);
  if (format_ != 0 && format_ == newest_format_) return "";
  if (std::string why = objection(); !why.empty()) return why;
  if (!silent_.empty()) return fmt::format("not all nodes answer on {}", fmt::join(silent_, ", "));
  return format_ == 0 ? "no cell is founded" : "";
}

std::string UpgradeView::objection() const {
  if (!unable_.empty()) return fmt::format("an earlier release still runs on {}", fmt::join(unable_, ", "));
  if (!on_other_file_.empty())
    return fmt::format("this fleet file may lack machines, since another is in force on {}",
                       fmt::join(on_other_file_, ", "));
  if (!can_compare_files_ && !newest_version_.empty())
    return fmt::format("only the nodes' own release, {}, can tell whether this is their fleet file",
                       newest_version_);
  return "";
}

std::string UpgradeView::next_machine(bool well, const Names& needed) const {
  if (!well) return "Restart none until all nodes are well";
  for (const std::string& machine : earlier_) {
    if (std::ranges::none_of(machines_.at(machine), [&](const auto& node) { return needed.contains(node); }))
      return fmt::format("{} may restart next", machine);
  }
  return "Each of them is UNSAFE to restart";
}

std::string UpgradeView::text(bool well, const Names& needed) const {
  if (format_ == 0) return "";
  const std::string lead = fmt::format("the fleet has format {}", format_);
  if (!earlier_.empty()) {
    return fmt::format("{}, and is being upgraded to {}. Machines on an earlier release: {} of {}. {}\n",
                       lead, newest_version_, earlier_.size(), machines_.size(), next_machine(well, needed));
  }
  if (format_ == newest_format_) return lead + "\n";
  if (highest_format_ == newest_format_) {
    return fmt::format("{}, but some nodes have {}, so it CANNOT go back. Run `duelcast finalize` again\n",
                       lead, highest_format_);
  }
  return fmt::format("{}, and can still go back from {}. {}\n", lead, newest_version_,
                     silent_.empty() ? "`duelcast finalize` ends the upgrade" : next_machine(false, needed));
}

}  // namespace duelcast
