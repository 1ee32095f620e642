#include "mixer/open_chains.h"

#include "contracts/model/deadlines.h"

namespace duelcast::delivery {

bool OpenChains::ask(const Media& media, Index index) {
  if (media.starts_group(index) && !groups_.contains(index)) {
    absl::erase_if(groups_, [&](const auto& entry) { return entry.second.end < index; });
    groups_[index] = {.next = index, .end = index + media.group()};
  }
  const auto found = groups_.find(media.group_start(index));
  if (found == groups_.end()) return false;
  Group& group = found->second;
  // Cuts that come together are announced as one, and readers then fetch those in between.
  if (index > group.next + deadline::kLatePicture / media.segment()) group.chain.reset();
  if (!group.chain || index < group.next) return false;
  group.last_asked = std::max(group.last_asked, index);
  return true;
}

std::vector<OpenChains::Step> OpenChains::take_steps() {
  std::vector<Step> steps;
  for (auto& [first, group] : groups_) {
    if (group.chain && group.next <= group.last_asked && !std::exchange(group.busy, true))
      steps.push_back({group.next, group.chain});
  }
  return steps;
}

void OpenChains::finish(const Step& step) {
  Group* group = group_of(step);
  if (group == nullptr) return;
  group->busy = false;
  if (++group->next == group->end) group->chain.reset();
}

void OpenChains::give_up(const Step& step) {
  if (Group* group = group_of(step)) group->chain.reset();
}

OpenChains::Group* OpenChains::group_of(const Step& step) {
  for (auto& [first, group] : groups_) {
    if (group.chain == step.chain) return &group;
  }
  return nullptr;
}

}  // namespace duelcast::delivery
