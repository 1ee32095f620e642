# A replaced machine took its name back

**Found by** a model-made test of the operator's tools.

**How it showed.** After a power cut the old machine booted first and got the name. The logs kept it out, its successor was refused, and both cells waited.

**Cause.** A name went to whoever wished for it after 3 s of silence.

**Fix.** A page names the data folder that has it, and a folder that has lost a name with members gives up. See [what a machine asks for](../what-machines-ask-for.md).

**Test.** `ThreeKeepers.AReplacedMachineNeverTakesItsNameBack`.
