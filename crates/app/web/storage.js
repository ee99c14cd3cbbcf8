// The keeper's rows, in IndexedDB.
//
// Whoever opens them becomes their owner, and each write checks that it still is. So a tab that was
// frozen while another took over, or whose storage the browser has erased, can store nothing.

/** @typedef {{owner: string, format: number, usage: Usage}} Head */

/** @template T @param {IDBRequest<T>} request @returns {Promise<T>} */
const answer = (request) =>
  new Promise((resolve, reject) => {
    request.onsuccess = () => resolve(request.result);
    request.onerror = () => reject(request.error);
  });

export class NotOwner extends Error {
  message = "another tab has taken the storage over, or it was erased";
}

export class Storage {
  #owner = crypto.randomUUID();
  #database;

  /** @param {IDBDatabase} database */
  constructor(database) {
    this.#database = database;
  }

  /** @param {string} name @param {() => void} onLost */
  static async open(name, onLost) {
    const request = indexedDB.open(name, 1);
    request.onupgradeneeded = () => {
      for (const table of ["rows", "head"]) request.result.createObjectStore(table);
    };
    return new Storage(Object.assign(await answer(request), { onclose: onLost, onversionchange: onLost }));
  }

  /** Becomes the owner, and returns what is stored. */
  take() {
    return this.#transact(async (rows, head) => {
      /** @type {Partial<Head>} */
      const held = (await answer(head.get(0))) ?? {};
      head.put({ ...held, owner: this.#owner }, 0);
      const [keys, values] = await Promise.all([answer(rows.getAllKeys()), answer(rows.getAll())]);
      return { ...held, rows: keys.map((key, index) => ({ key: String(key), value: values[index] })) };
    });
  }

  /** @param {Partial<Head>} fields @param {(rows: IDBObjectStore) => void} change */
  write(fields, change) {
    return this.#transact(async (rows, head) => {
      if ((await answer(head.get(0)))?.owner !== this.#owner) throw new NotOwner();
      head.put({ ...fields, owner: this.#owner }, 0);
      change(rows);
    });
  }

  /** @template T @param {(rows: IDBObjectStore, head: IDBObjectStore) => Promise<T>} work */
  async #transact(work) {
    const transaction = this.#database.transaction(["rows", "head"], "readwrite", { durability: "strict" });
    const committed = new Promise((resolve, reject) => {
      transaction.oncomplete = resolve;
      transaction.onabort = () => reject(transaction.error);
    });
    const worked = work(transaction.objectStore("rows"), transaction.objectStore("head")).catch((error) => {
      // Else half of the work would be committed.
      queueMicrotask(() => transaction.error || transaction.abort());
      throw error;
    });
    return (await Promise.all([worked, committed]))[0];
  }
}
