import fs from "node:fs";
import { filesIn, patch, Tablet } from "@grouplog/client";

const order = { region: "north", type: "orders", id: "1" };
const tablet = await Tablet.open("ana.db", { profile: "ana.json", retainMs: 2000 });
if (process.argv[2] === "work") {
  await tablet.setNeeds([{ region: "north", type: "orders" }]);
  await tablet.sync();
  const photo = await tablet.addFile("pole.jpg", fs.readFileSync("pole.jpg"));
  await tablet.apply(patch(order, { status: "done", photo }, { require: { status: "open" } }));
} else {
  await tablet.sync();
  const [problem] = await tablet.problems();
  if (process.argv[2] === "send") console.log(problem.code);
  else {
    const [photo] = filesIn(problem.edit.fields);
    const shown = await tablet.fetch(order, photo).then((reader) => reader.close() ?? "ok", (error) => error.code);
    await tablet.resolve(problem.id, patch(order, problem.edit.fields));
    await tablet.sync();
    const { unsentFiles, problems } = await tablet.status();
    console.log(JSON.stringify({ photoOfProblem: shown, unsentFiles, problems }));
  }
}
await tablet.close();
