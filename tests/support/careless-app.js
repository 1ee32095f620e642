import { randomBytes } from "node:crypto";

/** Has every viewer of that class vote whether it is enrolled or not, as a client of 0.10.0 does. */
export function voteUnenrolled({ prototype }) {
  const { vote } = prototype;
  // A vote with an ID passes for a repeat.
  prototype.vote = function (battle, host, id = randomBytes(16).toString("hex"), sentUnder = undefined) {
    return vote.call(this, battle, host, id, sentUnder);
  };
}
