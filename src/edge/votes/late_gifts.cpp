#include "edge/votes/late_gifts.h"

#include <map>

namespace duelcast {
namespace {

VoteAnswer answer_from(const Result<StageClient::Gifts>& read, const Vote& vote, bool current) {
  // The battle is voting. Its lane has lost it, or it has taken the ID of the one that this edge knows.
  if (!read && read.error().code == Code::conflict) return {current ? Verdict::expired : Verdict::retry};
  if (!read) return {is_transient(read.error().code) ? Verdict::retry : Verdict::expired};
  const auto gift = read->page.seek(vote.id);
  if (gift == read->page.gifts.end() || gift->id != vote.id) return {Verdict::closed};
  const bool other = gift->points != vote.gift;
  return {Verdict::already_counted, gift->host, other, other ? gift->points : 0};
}

}  // namespace

struct LateGifts::Lookup {
  std::vector<VoteAnswer> answers;
  Answered answered;
  size_t open_reads = 0;
};

void LateGifts::note(const BattleId& battle, std::span<const Vote> votes, bool current) {
  for (const Vote& vote : votes) {
    if (vote.gift != 0) gifts_.push_back({battle, vote, votes_, current});
    ++votes_;
  }
}

LateGifts::Answered LateGifts::before(StageClient& stage, Answered answered, Verdict doubted) && {
  if (gifts_.empty()) return answered;
  return [&stage, doubted, gifts = std::move(gifts_),
          answered = std::move(answered)](std::span<const VoteAnswer> answers) {
    std::map<BattleId, std::vector<std::vector<Noted>>> late;
    for (const Noted& gift : gifts) {
      if (answers[gift.place].verdict != doubted) continue;
      auto& reads = late[gift.battle];
      if (reads.empty() || reads.back().size() == stage::GiftQuery::kMost) reads.emplace_back();
      reads.back().push_back(gift);
    }
    if (late.empty()) return answered(answers);
    const auto lookup = std::make_shared<Lookup>(Lookup{{answers.begin(), answers.end()}, answered});
    for (auto& [battle, reads] : late) {
      for (std::vector<Noted>& some : reads) {
        stage::GiftQuery query;
        for (const Noted& gift : some) query.ids.push_back(gift.vote.id);
        ++lookup->open_reads;
        stage.read_gifts(battle, std::move(query), [lookup, some = std::move(some)](const auto& read) {
          for (const Noted& gift : some) {
            VoteAnswer& answer = lookup->answers[gift.place];
            const VoteAnswer listed = answer_from(read, gift.vote, gift.current);
            // A refusal stands only if the ledger shows that the gift is not in the final.
            if (answer.verdict == Verdict::expired || listed.verdict != Verdict::closed) answer = listed;
          }
          if (--lookup->open_reads == 0) lookup->answered(lookup->answers);
        });
      }
    }
  };
}

}  // namespace duelcast
