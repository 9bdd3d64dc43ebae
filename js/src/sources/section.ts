const MAX_DURATION_MS = 86_400_000;

interface JsonTypes {
  string: string;
  number: number;
  boolean: boolean;
  array: unknown[];
  object: Record<string, unknown>;
}

export const getJsonType = (value: unknown): string => (Array.isArray(value) ? 'array' : value === null ? 'null' : typeof value);

/** Returns `text` for an error message, shortened to 160 characters. */
export const quote = (text: string): string => JSON.stringify(text.length > 160 ? `${text.slice(0, 160)}...` : text);

/** Reads one object of a source document, with the rules and messages of internal/provider/section.go. */
export class Section {
  /** Without the members that are null. `getChoice` writes the standard spelling of a value into it. */
  readonly members: Record<string, unknown>;
  private readonly prefix: string;

  constructor(members: Record<string, unknown>, prefix: string) {
    for (const key of Object.keys(members)) if (members[key] === null) Reflect.deleteProperty(members, key);
    this.members = members;
    this.prefix = prefix;
  }

  fail(key: string, problem: string): never {
    throw new TypeError(`${this.prefix}${key} ${problem}`);
  }

  listKeys(): string[] {
    return Object.keys(this.members);
  }

  /** Fails on a member that is not one of the space-separated `keys`. */
  checkKeys(keys: string): void {
    const unknownKey = this.listKeys().find((key) => !keys.split(' ').includes(key));
    if (unknownKey !== undefined) this.fail(unknownKey, `is an unknown key, expected one of: ${keys}`);
  }

  has(key: string): boolean {
    return Object.hasOwn(this.members, key);
  }

  hasString(key: string): boolean {
    return typeof this.members[key] === 'string';
  }

  getValue<Type extends keyof JsonTypes>(key: string, expected: Type): JsonTypes[Type] | undefined {
    if (!this.has(key)) return undefined;
    const value = this.members[key];
    if (getJsonType(value) !== expected) this.fail(key, `has type ${getJsonType(value)}, expected ${expected}`);
    return value as JsonTypes[Type];
  }

  getSection(key: string): Section {
    return new Section(this.getValue(key, 'object') ?? {}, `${this.prefix}${key}.`);
  }

  getString(key: string, fallback = ''): string {
    return this.getValue(key, 'string') ?? fallback;
  }

  /** Returns the first choice if the member is absent. Letter case and underscores do not matter. */
  getChoice<const Choice extends string>(key: string, choices: readonly Choice[]): Choice {
    const fold = (text: string): string => text.replaceAll('_', '').toLowerCase();
    const value = this.getString(key, choices[0]);
    const choice = choices.find((name) => fold(name) === fold(value)) ?? this.fail(key, `is ${quote(value)}, expected one of: ${choices.join(' ')}`);
    if (this.has(key)) this.members[key] = choice;
    return choice;
  }

  getNumber(key: string, limit: number): number {
    const value = this.getValue(key, 'number') ?? 0;
    return value >= 0 && value <= limit ? value : this.fail(key, `is ${value}, expected a number from 0 to ${limit}`);
  }

  getInteger(key: string, limit: number): number {
    const value = this.getValue(key, 'number') ?? 0;
    return Number.isInteger(value) && value >= 0 && value <= limit ? value : this.fail(key, `is ${value}, expected an integer from 0 to ${limit}`);
  }

  getMilliseconds(key: string): number {
    return this.getInteger(key, MAX_DURATION_MS);
  }

  getStrings(key: string): string[] {
    return (this.getValue(key, 'array') ?? []).map((element, index) =>
      typeof element === 'string' ? element : this.fail(`${key}.${index}`, `has type ${getJsonType(element)}, expected string`),
    );
  }
}
