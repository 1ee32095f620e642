// Settles the votes that a viewer's new token cannot take over, under the tokens that it had while they were open.

/**
 * @typedef {import("./viewer.js").Viewer} Viewer
 * @typedef {import("./viewer.js").VoteAnswer} VoteAnswer
 */

export class EarlierTokens {
  /**
   * By token.
   * @type {Map<string, {viewer: Viewer, open: number}>}
   */
  #voters = new Map();
  #closings = 0;
  #newViewer;

  /** @param {(token: string) => Viewer} newViewer One that closes when its token is refused. */
  constructor(newViewer) {
    this.#newViewer = newViewer;
  }

  /**
   * It is `forbidden` only if it is so under every token. One that has lapsed cannot tell, which leaves `retry`.
   * @param {{battle: string, id: string, host: number, earlierTokens: string[]}} vote
   * @returns {Promise<VoteAnswer>}
   */
  async settle({ battle, id, host, earlierTokens }) {
    const closings = this.#closings;
    let verdict = "forbidden";
    for (const token of earlierTokens) {
      if (closings !== this.#closings) return { id, verdict: "retry", host };
      const voter = this.#voters.get(token) ?? { viewer: this.#newViewer(token), open: 0 };
      this.#voters.set(token, voter);
      voter.open++;
      const answer = await voter.viewer.vote(battle, host, id);
      if (--voter.open === 0) {
        voter.viewer.close();
        this.#voters.delete(token);
      }
      if (!["forbidden", "retry"].includes(answer.verdict)) return answer;
      if (answer.verdict === "retry") verdict = "retry";
    }
    return { id, verdict, host };
  }

  close() {
    this.#closings++;
    for (const { viewer } of this.#voters.values()) viewer.close();
  }
}
