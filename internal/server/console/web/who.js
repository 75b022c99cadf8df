// The name of an operator who has signed in as themselves, and the way out.

import { get } from "./api.js";
import { element, link, span } from "./dom.js";

const who = document.getElementById("who");
const retryMs = 2000;

// Only a node can clear the cookies. While it does not answer, the page shows nothing and goes on asking, also after a reload.
async function signOut() {
  sessionStorage.signingOut = "yes";
  for (const part of document.querySelectorAll("main, #verdict, #cluster")) part.style.display = "none";
  const answer = await fetch(`${location.origin}/console/sign-out`, { method: "POST", signal: AbortSignal.timeout(15_000) }).catch(() => undefined);
  // A proxy's own page clears no cookie.
  if (!answer?.headers.get("Content-Type")?.startsWith("application/json")) {
    who.replaceChildren(span("bad", "Not signed out yet: this node does not answer. Keep this page open, or quit the browser."));
    setTimeout(signOut, retryMs);
    return;
  }
  delete sessionStorage.signingOut;
  if (!answer.ok) alert("This browser is signed out, but the cluster could not note it. A copy of its cookie would work until it expires.");
  location.reload();
}

function show({ name, viewer }) {
  document.body.classList.toggle("viewer", viewer === true);
  if (name) who.append(element("bdi", {}, name), viewer ? ", viewer " : ", admin ", link("Sign out", signOut));
}

const ask = () => get("who").then(show, () => setTimeout(ask, retryMs));
if (sessionStorage.signingOut) signOut();
else ask();
