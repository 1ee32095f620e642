// What the player's page does in a browser that cannot run it: it says so, and offers HLS where the browser has that.
// It may call nothing that browsers lacked in 2017.
import { battleUrl } from "./edge.js";
import { t, takeWords } from "./words.js";

/** @param {string} id */
const element = (id) => /** @type {HTMLElement} */ (document.getElementById(id));

/** @param {HTMLVideoElement} video */
async function playHls(video) {
  const address = new URLSearchParams(location.hash.slice(1));
  const [battle, query] = [battleUrl(address.get("battle") ?? ""), `?token=${address.get("token")}`];
  const { focuses, sizes } = await (await fetch(battle + query)).json();
  // A battle may offer only some layouts. The first is the upright grid, if it has that, and the browser picks the rung.
  video.src = `${battle}/hls/${focuses[0]}.${sizes[0].slice(0, -1)}.m3u8${query}`;
  video.controls = true;
  // If the tap is too long ago by now, the video's own button starts it.
  video.play().catch(() => {});
}

/** @param {HTMLVideoElement} video */
export async function explain(video) {
  document.body.className = "plain";
  const play = element("play");
  const offer = (/** @type {string} */ words) => {
    element("trouble").textContent = words;
    play.hidden = !video.canPlayType("application/vnd.apple.mpegurl");
  };
  await takeWords();
  offer(t("This browser cannot run the player. Use a newer one to vote."));
  play.textContent = t("Watch without voting");
  video.onerror = () => offer(t("The battle cannot be shown. Try again."));
  play.onclick = () => {
    [element("trouble").textContent, play.hidden] = ["", true];
    playHls(video).catch(video.onerror);
  };
}
