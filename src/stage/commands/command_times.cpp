#include "stage/commands/command_times.h"

#include "base/hash.h"

namespace duelcast::stage {

std::optional<size_t> CommandTimes::slot(const BattleId& id, const command::Command& command) {
  if (std::holds_alternative<command::Read>(command) || std::holds_alternative<command::Create>(command))
    return std::nullopt;
  const auto host_of = []<class Command>(const Command& each) -> std::string_view {
    if constexpr (std::is_same_v<Command, command::SeatHost>) {
      return each.host.id;
    } else if constexpr (requires { each.host; }) {
      return each.host;
    } else {
      return {};
    }
  };
  const bool has_own = std::holds_alternative<command::BlankHost>(command) ||
                       std::holds_alternative<command::MuteHost>(command);
  return mix64(id.nonce, hash64(std::visit(host_of, command), has_own ? command.index() : 0)) % kSlots;
}

void CommandTimes::on_command(const BattleId& id, const command::Command& command) {
  if (const auto place = slot(id, command)) times_[*place] = std::max(times_[*place], arrival_);
}

}  // namespace duelcast::stage
