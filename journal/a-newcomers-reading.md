# A newcomer reads the README

A language model that had not seen the project read only the README and the architecture. It was asked how an alert travels, whom a member must trust, what a relay sees, and where it would change two things.

It had the alert's path, the trust and the relay's view right, and named the right folders for a phone's question. It could not tell how the agent and the console divide an import, and six passages stopped it.

| Passage | What was wrong |
| --- | --- |
| "At most one lies. Otherwise pages stop or fork" | It read that as one liar being harmless, where the README says that one can stop pages |
| The glossary's partner | It described light reads first, though they are no longer the default |
| "Timed with light reads" | It took that for the light pace, which is the default |
| "The same" in a table | It was not clear as what |
| The glossary's witness | It named shards of three or five, and a vote, with no reason for either |
| The glossary's channel | It did not say that an organizer can have several in a bucket |

All six were rewritten, and nobody has read them afresh. The names "light pace" and "light reads" remain easy to confuse, and are kept because released commands use them.
