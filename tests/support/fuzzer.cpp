#include "support/fuzzer.h"

#include <absl/strings/escaping.h>
#include <gtest/gtest.h>

#include <random>

#include "base/error.h"

namespace duelcast::test {
namespace {

constexpr size_t kMaxCorpus = 500;
constexpr size_t kMaxKeptBytes = 8192;

uint64_t setting(const char* name) {
  const char* value = std::getenv(name);
  return value != nullptr ? std::stoull(value) : 1;
}

class Mutator {
 public:
  explicit Mutator(uint64_t seed) : rng_(seed) {}

  size_t below(size_t limit) { return rng_() % limit; }

  std::string mutant_of(const std::vector<std::string>& corpus) {
    std::string bytes = corpus[below(corpus.size())];
    do {
      change(bytes, corpus[below(corpus.size())]);
    } while (below(2) == 0);
    return bytes;
  }

 private:
  void change(std::string& bytes, const std::string& other) {
    const size_t at = below(bytes.size() + 1);
    const size_t length = 1 + below(below(2) == 0 ? 4 : 40);
    const std::string edge = edge_case();
    switch (below(8)) {
      case 0:
        if (at < bytes.size()) bytes[at] ^= static_cast<char>(1U << below(8));
        break;
      case 1:
        bytes.replace(at, 1, 1, static_cast<char>(rng_()));
        break;
      case 2:
        bytes.erase(at, length);
        break;
      case 3:
        bytes.resize(at);
        break;
      case 4:
        bytes.insert(at, other, below(other.size() + 1), length);
        break;
      case 5:
        bytes.insert(at, length, static_cast<char>(below(3)));
        break;
      case 6:
        bytes.insert(at, edge);
        break;
      default:
        bytes.replace(at, edge.size(), edge);
    }
  }

  std::string edge_case() {
    // clang-format off
    static const std::vector<std::string> cases = {
        {0}, "\x01", "~", "\x7f", "\x80", "\xff", "\xff\xff\xff\xff", std::string(9, '\xff') + "\x01",
        "0", "-1", "65536", "4294967296", "18446744073709551615", "1e999", "0.0001", "nan", "null", "true",
        "[]", "{}", R"("")", R"(\ud800)", "%00", "%ff", "/", "\r\n"};
    // clang-format on
    return cases[below(cases.size())];
  }

  std::mt19937_64 rng_;
};

}  // namespace

void fuzz(std::vector<std::string> samples, size_t rounds,
          const std::function<void(const std::string&)>& parse) {
  for (const std::string& sample : samples) ASSERT_NO_THROW(parse(sample)) << absl::CHexEscape(sample);
  Mutator mutator(setting("DUELCAST_FUZZ_SEED"));
  std::vector<std::string> corpus = samples;
  size_t refused = 0;
  for (size_t left = rounds * setting("DUELCAST_FUZZ_SCALE"); left > 0; --left) {
    const std::string input = mutator.mutant_of(mutator.below(2) == 0 ? samples : corpus);
    try {
      parse(input);
      if (input.size() <= kMaxKeptBytes) {
        (corpus.size() < kMaxCorpus ? corpus.emplace_back() : corpus[mutator.below(kMaxCorpus)]) = input;
      }
    } catch (const Refusal& refusal) {
      EXPECT_STRNE(refusal.what(), "");
      ++refused;
    } catch (const std::exception& error) {
      ADD_FAILURE() << "not a Refusal: " << error.what();
    }
    ASSERT_FALSE(testing::Test::HasFailure()) << "the input was " << absl::CHexEscape(input);
  }
  EXPECT_GT(refused, 0) << "no mutant was refused";
}

}  // namespace duelcast::test
