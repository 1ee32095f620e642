// The ingest role on a cluster of real processes, with ffmpeg as the hosts' encoder and as the viewer.
#include <sys/wait.h>

#include <csignal>
#include <future>

#include "base/files.h"
#include "server/cluster.h"
#include "tone.h"

namespace duelcast::test {
namespace {

using testing::HasSubstr;
using Clock = std::chrono::steady_clock;

// OBS's defaults: 720p at 30 frames/s, x264's veryfast at a constant 2,500 kbit/s, and AAC at 160 kbit/s.
constexpr std::string_view kAsObs =
    "-s 1280x720 -c:v libx264 -preset veryfast -b:v 2500k -maxrate 2500k -bufsize 2500k -nal-hrd cbr -g 250 "
    "-colorspace bt709 -c:a aac -b:a 160k -ar 48000 -ac 2";
constexpr std::string_view kSmall = "-c:v libx264 -preset ultrafast -g 30 -c:a aac";
constexpr const char* kAna = R"("ana", "room": "r1")";
// In the order of NodeEntry::sender_urls.
using Protocol = size_t;
constexpr Protocol kRtmp = 0;
constexpr Protocol kRtmps = 1;
constexpr Protocol kSrt = 2;

// An ffmpeg that sends a film in real time.
class Encoder {
 public:
  Encoder(const std::string& film, const std::string& url, std::filesystem::path log) : log_(std::move(log)) {
    const std::string command = fmt::format("exec ffmpeg -nostdin -v error -re -i {} -f {} '{}' 2>{}", film,
                                            url.starts_with("srt") ? "mpegts" : "flv", url, log_.string());
    id_ = fork();
    if (id_ == 0) _exit(execl("/bin/sh", "sh", "-c", command.c_str(), nullptr));
  }
  Encoder(const Encoder&) = delete;
  Encoder& operator=(const Encoder&) = delete;
  ~Encoder() {
    kill(id_, SIGKILL);
    waitpid(id_, nullptr, 0);
  }

  void hang() const { kill(id_, SIGSTOP); }
  bool sends() const {
    siginfo_t info{};
    return waitid(P_PID, id_, &info, WEXITED | WNOHANG | WNOWAIT) == 0 && info.si_pid == 0;
  }
  // What it has said by the time that it gives up.
  std::string last_words(Duration limit = 5s) const {
    return eventually([this] { return !sends(); }, limit) ? read_whole_file(log_) : "it still sends";
  }

 private:
  std::filesystem::path log_;
  pid_t id_ = 0;
};

class IngestRole : public ClusterTest {
 protected:
  IngestRole() {
    options.shape.cell_size = 1;
    options.shape.ingests = 1;
  }

  // A grey picture of that brightness, and a steady tone.
  std::string film(int luma, std::string_view encoding = kSmall) {
    const std::string path = folder / fmt::format("film{}.mkv", ++files_);
    const Ran ran = shell(fmt::format(
        "ffmpeg -nostdin -v error -f lavfi -i \"color=s=64x36:r=30,geq=lum={}:cb=128:cr=128\" -f lavfi -i "
        "\"aevalsrc='{}'\" -t 40 {} {}",
        luma, kTone, encoding, path));
    EXPECT_EQ(ran.status, 0) << ran.output;
    return path + " -c copy";
  }

  std::string token(const std::string& arguments) {
    const std::string line = command("token " + arguments).output;
    return line.substr(0, line.find('\n'));
  }

  std::string url(Protocol protocol, const std::string& stream_key, const std::string& node = "ingest0") {
    return cluster->file().node(node).sender_urls(true)[protocol] + (protocol == kSrt ? "?streamid=" : "/") +
           stream_key;
  }

  std::unique_ptr<Encoder> send(const std::string& film, const std::string& address) {
    return std::make_unique<Encoder>(film, address, folder / fmt::format("encoder{}.log", ++files_));
  }

  std::string mint() { return std::string(insist("POST", "/v1/battle-ids").at("id").as_string()); }

  std::string create(const std::string& id, const std::string& first_host = kAna,
                     const std::string& more = "") {
    insist("PUT", "/v1/battles/" + id,
           R"({"hosts": [{"id": )" + first_host +
               R"(}, {"id": "bo", "room": "r2"}], "result_s": 1, "media": {"codec": "h264", "fps": 10})" +
               more + "}");
    return id;
  }

  std::string phase_of(const std::string& id) {
    return std::string(insist("GET", "/v1/battles/" + id).at("phase").as_string());
  }

  // How long it takes until a cut has the host's picture.
  Duration until_on_air(const std::string& id, const std::string& host = "ana") {
    const Clock::time_point began = Clock::now();
    const auto feeds = [&] {
      return std::ranges::count(call("GET", "/v1/battles/" + id)["feeding"].as_array(), host.c_str()) > 0;
    };
    EXPECT_TRUE(eventually(feeds, 20s)) << read_whole_file(cluster->log_path("ingest0"));
    return std::chrono::duration_cast<Duration>(Clock::now() - began);
  }

  // Watches seat 0 for 2 s, from now on.
  void expect_to_see_and_hear(const std::string& id, int luma) {
    // A player starts with the last whole bundle, which may have begun 1.75 s before the newest segment's
    // end.
    std::this_thread::sleep_for(3750ms);
    const Ran ran = shell(fmt::format(
        "cd {} && no_proxy='*' ffmpeg -nostdin -y -v error -live_start_index -1 -i "
        "'{}/v1/battles/{}/hls/seat0.portrait0.m3u8?token={}' -t 2 -map 0:v -vf crop=8:8:100:250,scale=1:1 "
        "-pix_fmt yuv444p -f rawvideo seen -t 2 -map 0:a -f s16le heard",
        folder.path().string(), cluster->file().edge_urls()[0], id, token("viewer --battle " + id)));
    ASSERT_EQ(ran.status, 0) << ran.output;
    const std::string seen = read_whole_file(folder / "seen");
    ASSERT_GE(seen.size(), 3 * 18);
    for (size_t at = 0; at < seen.size(); at += 3) ASSERT_NEAR(static_cast<uint8_t>(seen[at]), luma, 6) << at;
    const std::string heard = read_whole_file(folder / "heard");
    ASSERT_GT(heard.size(), 3 * sound::kSampleRate);
    const std::span samples(reinterpret_cast<const int16_t*>(heard.data()), heard.size() / 2);
    EXPECT_EQ(holes_in(samples.subspan(100 * sound::kSamplesPerMs)), 0);
  }

  bool has_metric(const std::string& line, const std::string& node = "ingest0") {
    return cluster->admin_get(node, "/metrics").find("\nduelcast_" + line + "\n") != std::string::npos;
  }
  void await_metric(const std::string& line, const std::string& node = "ingest0") {
    ASSERT_TRUE(eventually([&] { return has_metric(line, node); }, 20s)) << line;
  }

  void edit_fleet(const std::function<void(FleetFile&)>& edit) {
    FleetFile file = cluster->file();
    edit(file);
    file.save(cluster->fleet_path());
  }

  void drain_ingests() {
    edit_fleet([](FleetFile& file) {
      for (NodeEntry& node : file.nodes) node.member.draining = node.member.role == Role::ingest;
    });
  }

  void drain_ingests_and_wait() {
    drain_ingests();
    ASSERT_TRUE(eventually(
        [&] { return cluster->admin_get("ingest0", "/readyz").find("draining") != std::string::npos; }));
  }

  std::string anas_key() { return token("host --room r1 --host ana"); }
  std::string anas_other_key() { return token("host --room r1 --host ana --seconds 900"); }

 private:
  int files_ = 0;
};

class Protocols : public IngestRole, public testing::WithParamInterface<Protocol> {};

TEST_P(Protocols, CarryObsThroughALobbyABattleRematchesAndItsNodesDeath) {
  options.own_tls = true;
  start();
  setenv("CURL_CA_BUNDLE", cluster->file().client_tls->cert.c_str(), 1);
  const std::string show = film(160, kAsObs);
  const std::string address = url(GetParam(), anas_key());
  auto encoder = send(show, address);
  await_metric("ingest_senders 1");
  std::this_thread::sleep_for(1s);

  const std::string with_lobby = R"(, "start": "manual")";
  const std::string first = create(mint(), kAna, with_lobby);
  EXPECT_LT(until_on_air(first), 1s);
  expect_to_see_and_hear(first, 160);
  EXPECT_EQ(phase_of(first), "lobby");
  insist("POST", "/v1/battles/" + first + "/start");
  expect_to_see_and_hear(first, 160);
  EXPECT_EQ(phase_of(first), "voting");

  // One rematch follows at once, and another after a break.
  const std::string next = create(mint(), kAna, with_lobby);
  insist("POST", "/v1/battles/" + first + "/end", R"({"next": ")" + next + R"("})");
  ASSERT_TRUE(eventually([&] { return phase_of(first) == "ended"; }));
  EXPECT_LT(until_on_air(next), 1s);
  insist("POST", "/v1/battles/" + next + "/start");
  expect_to_see_and_hear(next, 160);
  insist("POST", "/v1/battles/" + next + "/end");
  await_metric("ingest_senders_on_air 0");

  const std::string rematch = create(mint());
  EXPECT_LT(until_on_air(rematch), 1s);
  expect_to_see_and_hear(rematch, 160);
  ASSERT_TRUE(encoder->sends());

  cluster->kill("ingest0");
  ASSERT_TRUE(
      eventually([&] { return call("GET", "/v1/battles/" + rematch)["feeding"].as_array().empty(); }));
  cluster->start("ingest0");
  cluster->wait_until_ready();
  encoder = send(show, address);
  EXPECT_LT(until_on_air(rematch), 3s);
  expect_to_see_and_hear(rematch, 160);
}

INSTANTIATE_TEST_SUITE_P(Ingest, Protocols, testing::Values(kRtmp, kRtmps, kSrt));

TEST_F(IngestRole, TheNewestSenderWinsAtAnyNodeAndDeadDesksAreReplaced) {
  options.shape.ingests = 4;
  start();
  const std::string battle = create(mint());
  const auto first = send(film(60), url(kRtmp, anas_key()));
  until_on_air(battle);
  const auto second = send(film(120), url(kRtmp, anas_other_key()));
  EXPECT_THAT(first->last_words(), HasSubstr("a newer connection"));
  const auto third = send(film(200), url(kSrt, anas_key(), "ingest1"));
  EXPECT_THAT(second->last_words(), HasSubstr("a newer connection"));
  expect_to_see_and_hear(battle, 200);

  // Whichever are her desks.
  for (const char* node : {"ingest0", "ingest2", "ingest3"}) cluster->kill(node);
  insist("DELETE", "/v1/battles/" + battle + "/hosts/ana");
  await_metric("ingest_senders_on_air 0", "ingest1");
  const std::string other = create(mint(), R"("cy", "room": "r3")");
  insist("PUT", "/v1/battles/" + other + "/hosts/ana", R"({"room": "r1"})");
  EXPECT_LT(until_on_air(other), 3s);
}

TEST_F(IngestRole, TheNewestSenderAlsoWinsAtAnotherNodeBeforeABattle) {
  options.shape.ingests = 2;
  start();
  const std::string show = film(100);
  const auto first = send(show, url(kRtmp, anas_key()));
  await_metric("ingest_senders 1");
  std::this_thread::sleep_for(2s);
  const auto second = send(show, url(kRtmp, anas_other_key(), "ingest1"));
  EXPECT_THAT(first->last_words(), HasSubstr("a newer connection"));
  EXPECT_EQ(second->last_words(2s), "it still sends");
}

TEST_F(IngestRole, RefusalsNameTheirCause) {
  options.settings.ingest_senders = 1;
  start();
  const std::string show = film(100);
  const std::string ana = anas_key();
  const std::pair<std::string, std::string> keys[] = {{"secret", "must be a host's token"},
                                                      {ana + "x", "signature is wrong"},
                                                      {token("viewer --room r1"), "a viewer's token"}};
  for (const auto& [wrong, cause] : keys) {
    EXPECT_THAT(send(show, url(kRtmp, wrong))->last_words(), HasSubstr(cause));
    EXPECT_THAT(send(show, url(kSrt, wrong))->last_words(), HasSubstr("failed"));
  }
  EXPECT_THAT(send(film(100, "-c:v flv1 -c:a aac"), url(kRtmp, ana))->last_words(), HasSubstr("codec flv1"));
  EXPECT_THAT(send(film(100, "-c:v libx264 -c:a pcm_s16le"), url(kRtmp, ana))->last_words(),
              HasSubstr("codec pcm_s16le"));
  EXPECT_NE(send(film(100, "-c:v mpeg2video -c:a aac"), url(kSrt, ana))->last_words(), "it still sends");
  EXPECT_THAT(read_whole_file(cluster->log_path("ingest0")), HasSubstr("codec mpeg2video"));
  EXPECT_NE(send(show + " -map 0 -map 0:a -c:a:0 flac", url(kSrt, ana))->last_words(), "it still sends");

  const auto only = send(show, url(kRtmp, ana));
  await_metric("ingest_senders 1");
  const std::string bo = token("host --room r2 --host bo");
  EXPECT_THAT(send(show, url(kRtmp, bo))->last_words(), HasSubstr("is full"));
  EXPECT_THAT(send(show, url(kSrt, bo))->last_words(), HasSubstr("failed"));
  EXPECT_THAT(cluster->admin_get("ingest0", "/readyz"), HasSubstr("room"));

  edit_fleet([](FleetFile& file) { file.secrets.keys.tokens[0].secret += "new"; });
  EXPECT_THAT(only->last_words(), HasSubstr("was removed"));
}

TEST_F(IngestRole, SrtTakesATokensSignatureAsThePassphrase) {
  start();
  const std::string battle = create(mint());
  const std::string show = film(100);
  const std::string whole = token("host --host ana --battle " + battle);
  const std::string address = url(kSrt, whole.substr(0, whole.rfind('.')));
  for (const char* guess : {"", "&passphrase=not-the-signature"})
    EXPECT_THAT(send(show, address + guess)->last_words(), HasSubstr("failed"));
  EXPECT_THAT(read_whole_file(cluster->log_path("ingest0")), testing::Not(HasSubstr("has connected")));
  await_metric("ingest_refused_total 2");
  EXPECT_THAT(read_whole_file(cluster->log_path("ingest0")), HasSubstr("passphrase is wrong"));
  const auto encoder = send(show, address + "&passphrase=" + whole.substr(whole.rfind('.') + 1));
  until_on_air(battle);
  expect_to_see_and_hear(battle, 100);
  // Its token opens no other battle.
  insist("POST", "/v1/battles/" + battle + "/end");
  EXPECT_NE(encoder->last_words(10s), "it still sends");
}

TEST_F(IngestRole, WithoutPlainRtmpSrtNeedsThePassphrase) {
  start();
  const std::string whole = anas_key();
  const std::string plain = url(kSrt, whole);
  const std::string encrypted = std::string(plain).replace(plain.rfind('.'), 1, "&passphrase=");
  cluster->kill("ingest0");
  edit_fleet([](FleetFile& file) {
    for (NodeEntry& node : file.nodes) node.rtmp_port = 0;
  });
  cluster->start("ingest0");
  cluster->wait_until_ready();
  const std::string show = film(100);
  EXPECT_THAT(send(show, plain)->last_words(), HasSubstr("failed"));
  EXPECT_THAT(read_whole_file(cluster->log_path("ingest0")), HasSubstr("signature as the passphrase"));
  const auto encoder = send(show, encrypted);
  until_on_air(create(mint()));
}

TEST_F(IngestRole, DamagedStreamsDisturbNoOtherAndDrainingWaitsForTheBattle) {
  start();
  const std::string battle = create(mint());
  const std::string show = film(100);
  const auto ana = send(show, url(kSrt, anas_key()));
  until_on_air(battle);
  const auto bo = send(show + " -bsf noise=amount=40", url(kSrt, token("host --room r2 --host bo")));
  const auto cy = send(show + " -bsf noise=amount=10", url(kRtmp, token("host --room r3 --host cy")));
  const auto di = send(show, url(kRtmp, token("host --room r4 --host di")));
  expect_to_see_and_hear(battle, 100);

  drain_ingests();
  EXPECT_THAT(di->last_words(), HasSubstr("draining"));
  EXPECT_THAT(send(show, url(kRtmp, anas_key()))->last_words(), HasSubstr("draining"));
  EXPECT_TRUE(ana->sends());
  insist("POST", "/v1/battles/" + battle + "/end");
  await_metric("ingest_senders 0");
  EXPECT_EQ(cluster->stop("ingest0"), 0);
}

TEST_F(IngestRole, ASendersMediaIsReadInASandboxWithoutSecretsAndAHangThereEndsHerStream) {
  start();
  const auto encoder = send(film(100), url(kRtmp, anas_key()));
  until_on_air(create(mint()));
  const Ran children = shell(fmt::format("pgrep -x transcode -P {}", cluster->pid("ingest0")));
  ASSERT_EQ(children.status, 0);
  const pid_t child = std::stoi(children.output);
  const auto shown = [&](const char* command) {
    return shell(fmt::format("cd /proc/{} && {}", child, command)).output;
  };
  EXPECT_THAT(shown("cat status"), testing::AllOf(HasSubstr("Seccomp:\t2"), HasSubstr("NoNewPrivs:\t1")));
  // Only root may look into a process that gives no dump.
  if (geteuid() == 0) {
    EXPECT_EQ(shown("ls fd"), "0\n1\n2\n");
    EXPECT_EQ(shown("grep -zc ^PATH= environ"), "0\n");
  }

  kill(child, SIGSTOP);
  EXPECT_THAT(encoder->last_words(30s), HasSubstr("crashed or hung"));
  await_metric("ingest_failed_total 1");
  EXPECT_TRUE(eventually([&] { return kill(child, 0) != 0; }));
}

TEST_F(IngestRole, ItsCpuIncludesThatOfItsTranscoders) {
  start();
  const auto encoder = send(film(100), url(kRtmp, anas_key()));
  until_on_air(create(mint()));
  const Ran ticks =
      shell(fmt::format("for id in {0} $(pgrep -P {0}); do cat /proc/$id/stat; done | awk '{{ sum += $14 + "
                        "$15 }} END {{ print sum }}'",
                        cluster->pid("ingest0")));
  const std::string metrics = cluster->admin_get("ingest0", "/metrics");
  const std::string name = "\nduelcast_cpu_seconds ";
  EXPECT_GE(std::stod(metrics.substr(metrics.find(name) + name.size())), std::stod(ticks.output) / 100);
}

TEST_F(IngestRole, AHostIsOnAirWhateverLobbiesWaitForHer) {
  start();
  const auto encoder = send(film(100), url(kRtmp, anas_key()));
  for (int lobby = 0; lobby < 4; ++lobby) until_on_air(create(mint(), kAna, R"(, "start": "manual")"));
  until_on_air(create(mint()));
}

TEST_F(IngestRole, ADrainingNodeFeedsANewBattleAndIsNotHeldByANewLobby) {
  start();
  const std::string first = create(mint());
  const auto encoder = send(film(100), url(kRtmp, anas_key()));
  until_on_air(first);
  drain_ingests_and_wait();
  const std::string second = create(mint());
  until_on_air(second);
  until_on_air(create(mint(), kAna, R"(, "start": "manual")"));
  insist("POST", "/v1/battles/" + first + "/take-down");
  EXPECT_EQ(encoder->last_words(1500ms), "it still sends");
  insist("POST", "/v1/battles/" + second + "/take-down");
  EXPECT_THAT(encoder->last_words(), HasSubstr("draining"));
}

TEST_F(IngestRole, ADrainingNodeIsHeldByANewLobbyOnceItVotes) {
  start();
  const std::string first = create(mint());
  const auto encoder = send(film(100), url(kRtmp, anas_key()));
  until_on_air(first);
  drain_ingests_and_wait();
  const std::string second = create(mint(), kAna, R"(, "start": "manual")");
  until_on_air(second);
  insist("POST", "/v1/battles/" + second + "/start");
  // The node goes by readings that are up to 1.5 s old.
  std::this_thread::sleep_for(1500ms);
  insist("POST", "/v1/battles/" + first + "/take-down");
  EXPECT_EQ(encoder->last_words(3s), "it still sends");
}

TEST_F(IngestRole, ARedialThatADrainEndsIsStillOneAtTheNextNode) {
  options.shape.ingests = 2;
  start();
  const std::string show = film(100);
  const std::string ana = anas_key();
  const auto is_a_redial_at = [&](const std::string& node) {
    return eventually(
        [&] { return read_whole_file(cluster->log_path(node)).find("had left") != std::string::npos; });
  };
  const std::string battle = create(mint());
  auto encoder = send(show, url(kRtmp, ana));
  until_on_air(battle);
  auto later = send(show, url(kRtmp, token("host --host ana --battle " + battle)));
  ASSERT_THAT(encoder->last_words(20s), HasSubstr("a newer connection"));
  later.reset();
  insist("POST", "/v1/battles/" + battle + "/take-down");
  encoder = send(show, url(kRtmp, ana));
  ASSERT_TRUE(is_a_redial_at("ingest0"));
  // The desks have then forgotten the first dial.
  std::this_thread::sleep_for(3500ms);
  edit_fleet([](FleetFile& file) {
    for (NodeEntry& node : file.nodes) node.member.draining = node.member.name == "ingest0";
  });
  ASSERT_THAT(encoder->last_words(10s), HasSubstr("draining"));
  encoder = send(show, url(kRtmp, ana, "ingest1"));
  EXPECT_TRUE(is_a_redial_at("ingest1"));
}

TEST_F(IngestRole, ADeviceThatSheTriesInALobbyLetsHerFinishTheVoting) {
  start();
  const std::string voting = create(mint(), kAna, R"(, "start": "manual")");
  const std::string lobby = create(mint(), kAna, R"(, "start": "manual")");
  const std::string show = film(100);
  const auto encoder = send(show, url(kRtmp, anas_key()));
  for (const std::string& battle : {voting, lobby}) until_on_air(battle);
  insist("POST", "/v1/battles/" + voting + "/start");
  const auto tried = send(show, url(kRtmp, token("host --host ana --battle " + lobby)));
  await_metric("ingest_senders_on_air 2");
  EXPECT_EQ(encoder->last_words(2s), "it still sends");
  insist("POST", "/v1/battles/" + voting + "/close");
  EXPECT_THAT(encoder->last_words(10s), HasSubstr("a newer connection"));
}

TEST_F(IngestRole, AStreamForOneBattleEndsWhenItsHostIsRemoved) {
  start();
  const std::string battle = create(mint());
  const auto encoder = send(film(100), url(kRtmp, token("host --host ana --battle " + battle)));
  until_on_air(battle);
  insist("POST", "/v1/battles/" + battle + "/hosts/ana/remove");
  EXPECT_THAT(encoder->last_words(), HasSubstr("was removed"));
}

TEST_F(IngestRole, RtmpsLeavesNothingToResumeASessionWith) {
  options.own_tls = true;
  start();
  const NodeEntry& node = cluster->file().node("ingest0");
  const Ran ran =
      shell(fmt::format("openssl s_client -tls1_2 -connect {}:{} </dev/null", node.address, node.rtmps_port));
  EXPECT_THAT(ran.output, testing::AllOf(HasSubstr("BEGIN CERTIFICATE"), HasSubstr("Session-ID: \n"),
                                         testing::Not(HasSubstr("session ticket"))));
}

TEST_F(IngestRole, AStoppingNodeKeepsAHostOnAirUntilSheHasMoved) {
  options.shape.ingests = 3;
  options.settings.ingest_senders = 1;
  start();
  const std::string battle = create(mint());
  const std::string show = film(100);
  const std::string ana = anas_key();
  const auto first = send(show, url(kRtmp, ana));
  until_on_air(battle);
  // A full node holds up no rolling restart.
  EXPECT_TRUE(eventually([&] { return command("status").status == 0; }));
  ASSERT_TRUE(first->sends());

  kill(cluster->pid("ingest0"), SIGTERM);
  // Only a refused connection makes an encoder try the name's next address.
  EXPECT_TRUE(eventually([&] {
    return send(show, url(kRtmp, ana))->last_words().find("Connection refused") != std::string::npos;
  }));
  const auto second = send(show, url(kRtmp, ana, "ingest1"));
  EXPECT_THAT(first->last_words(10s), HasSubstr("a newer connection"));
  EXPECT_TRUE(eventually([&] { return cluster->pid("ingest0") == 0; }));
  EXPECT_THAT(read_whole_file(cluster->log_path("ingest0")), HasSubstr("drained"));
}

}  // namespace
}  // namespace duelcast::test
